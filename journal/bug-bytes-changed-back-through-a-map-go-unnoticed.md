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

**On ext4, XFS and btrfs it is mended.** The second reading writes each piece back before it reads it, by `sync_file_range`. The next write to that piece through a map
then faults, and moves the times, which are checked after every piece. On each of the three, the test below got a mix in 3 runs of 3 without that, and with it in
none of 20 on ext4 and none of 10 on each of the others.

It stays open on tmpfs, which has nothing to write back, and on every other file system, where that was not tried. So it does where a sandbox forbids that call.

## Test

`a_file_that_is_changed_and_changed_back_through_a_map_is_not_delivered_as_a_mix` in `crates/transfer/tests/transfers/maps.rs`, which is expected to fail:
`cargo test -p lanebreak-transfer --test transfers maps::`. That also runs `a_file_on_disk_that_is_changed_and_changed_back_through_a_map_is_not_delivered_as_a_mix`, which passes.

## Cost

On those three, a second reading or a resume waits for the source's dirty pages to be written, and fails if the disk does. `lanebreak cp` of 300 MB, just written to ext4 and
still open, in a development build, three runs each: 0.68 to 0.77 s against 0.73 to 0.80. A slow disk would show more.
