# A file that goes back and forth through a memory map can be delivered as a mix

Found as: an independent review

Status: open

## How it showed

A mapped file had one version whenever its start was read, and another whenever its end was. The push succeeded, with bytes that the file never held at once.

## Cause

It is what remains of [an earlier bug](bug-a-write-through-a-memory-map-went-unnoticed.md). Such writes move no time, so the file is read twice, and both readings agreed.

## What was tried

The second reading, which catches every change that is not undone. More readings would only make this rarer, and a copy made first is a reading too.
On tmpfs the kernel tells a reader nothing of these writes. All that is left there is to refuse every file that is open to a writer, which would fail many sound pushes.

Not tried: on ext4, XFS and btrfs, to write the file's dirty pages back first. The next write to each should then fault, and move the times.

## Test

`a_file_that_is_changed_and_changed_back_through_a_map_is_not_delivered_as_a_mix` in `crates/transfer/tests/transfers/maps.rs`, which is expected to fail:
`cargo test -p lanebreak-transfer --test transfers maps::`.

## Cost

None.
