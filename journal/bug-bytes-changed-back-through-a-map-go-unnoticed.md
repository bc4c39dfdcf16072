# A file on tmpfs that goes back and forth through a memory map can be delivered as a mix

Found as: an independent review

Status: open

## How it showed

A mapped file had one version whenever its start was read, and another whenever its end was. The push succeeded, with bytes that the file never held at once.

## Cause

It is what remains of [an earlier bug](bug-a-write-through-a-memory-map-went-unnoticed.md). Such writes move no time, so the file is read twice, and both readings agreed.

## What was tried

The second reading catches every change that is not undone. A third would only make this rarer, and a copy made first is a reading too.

**Where pages are written back, it is mended.** The second reading writes each piece back before it reads it. The next write to that piece through a map
then faults, and moves the times, which are checked after every piece. On ext4, XFS and btrfs that is done by `sync_file_range`. On each of the three, the test below got
a mix in 3 runs of 3 without that, and with it in none of 20 on ext4 and none of 10 on each of the others. Every other file system gets `fdatasync`, which also reaches
through a stacked one. That was tested on an overlay over ext4, as containers have, and on no other.

**On tmpfs no reader can tell such a file from one at rest.** Its pages are never clean, so a map never faults again. With a file mapped by a writer, each of these was
followed by a write through the map: `fsync`, `POSIX_FADV_DONTNEED`, and `MADV_PAGEOUT` on the reader's own map. No time moved, and neither inotify nor fanotify had an event.
`FICLONE`, which would give a snapshot, is not supported, and a seal is refused. Soft-dirty bits belong to the writer's process, which may be another user's, and
any other reader could clear them.

So take two runs. In one the file holds the mix all along, under a map that nobody writes to. In the other it goes back and forth, and agrees with the mix wherever it
is being read. Every call of the sender has the same result in both. It must deliver both, or refuse both.

Refusing both was tried: a read lease fails while a file is open or mapped for writing, and the transfer then ended as `Changed`. The test below passed. But
`writes_through_a_memory_map_fail_a_push_and_give_a_pull_one_version` failed, since a pull of a file at rest under a map never succeeded. So would every transfer of shared
memory that its owner still has. Refusing only files that are mapped, and not those that are merely open, refuses the same ones. It was undone.

It also stays open where a sandbox forbids those calls, on an overlay that is mounted `volatile`, and for a writer on another host of a network file system.

## Test

`a_file_that_is_changed_and_changed_back_through_a_map_is_not_delivered_as_a_mix` in `crates/transfer/tests/transfers/maps.rs`, which is expected to fail:
`cargo test -p lanebreak-transfer --test transfers maps::`. That also runs the tests on a disk and on an overlay, which pass.

## Cost

A second reading or a resume waits for the source's dirty pages to be written, and fails if the disk does. `lanebreak cp` of 300 MB, just written to ext4 and
still open, in a development build, three runs each: 0.68 to 0.77 s against 0.73 to 0.80. A slow disk would show more. Other than on those three file systems, each piece
costs a sync, which may flush the disk's cache; not measured.

## Review

An independent review saw the test on disk fail without the write-back. Another process flipped both ends of a mapped file on ext4 during 80 pushes and pulls: 39 failed as changed, and no mix arrived.
A second review tried to refute the argument for tmpfs. A read lease fails alike whether or not the map is being written to. Neither a private map nor pages spliced into a pipe keep the old bytes, so neither is a snapshot.
