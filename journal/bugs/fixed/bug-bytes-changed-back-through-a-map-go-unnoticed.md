# A file on tmpfs that goes back and forth through a memory map can be delivered as a mix

Found as: an independent review

## How it showed

A mapped file had one version whenever its start was read, and another whenever its end was. The push succeeded, with bytes that the file never held at once.

## Cause

It is what remains of [an earlier bug](../fixed/bug-a-write-through-a-memory-map-went-unnoticed.md). Such writes move no time, so the file is read twice, and both readings agreed.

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

### Where a sync is forbidden or skipped

A mix arrived under a seccomp filter that forbids syncs, under one that only pretends to make them, and on an overlay that is mounted `volatile`. Under a filter that
answers `EACCES`, the second reading failed outright. These are mended, in `page_cache.rs` and `unseen_writes.rs`:

1. On ext4, XFS, btrfs and overlays, the sync is followed by `FIEMAP` with `FIEMAP_FLAG_SYNC`, which writes the file back and is no sync to an overlay or a filter.
2. If that fails, and on every other file system but tmpfs, the piece is dropped from the cache and read with `O_DIRECT`, which writes it back first.
3. If the sync, `FIEMAP` and `O_DIRECT` are all refused on one of those four, a file that has a writer is refused, with the reason. Any other is sent.

It stays open in a sandbox that takes all three away and also pretends to sync or hides the writer. A lease tells nothing of another user's file, or of a map on an overlay
whose descriptor is closed. The pages then stay dirty as on tmpfs, so the same two runs look alike, and refusing both would refuse every file there.

### Another host of a network file system

The kernel that this was tried on has no NFS, SMB or 9P. **So none of this has run on a real network file system.** The tests serve a file by FUSE, whose client
keeps times and pages as that of NFS does. Each case gave a mix at first.

| The writer | Why it was missed | Now |
|---|---|---|
| writes, and puts the old bytes back | The client kept the old times | Mended: they are asked for with `AT_STATX_FORCE_SYNC` |
| changes the file through a map on the server | No time moves, and the second reading came from the client's cache | Mended by the direct read. Dropping the cache was not enough where the client has the file mapped |
| changes it and changes it back, through a map on the server | No time moves, and a reader's sync does not reach the server's pages | **Open** |

In the last case the server gives the same answer to every request in the two runs above, so no client can tell them apart.

## Test

`a_file_that_is_changed_and_changed_back_through_a_map_is_not_delivered_as_a_mix` in `crates/transfer/tests/transfers/maps.rs`, which is expected to fail:
`cargo test -p lanebreak-transfer --test transfers maps::`. That also runs the tests on a disk, on overlays, in sandboxes and by FUSE. Two more of those are expected to fail:
`a_sandbox_that_forbids_every_write_back_and_hides_the_writer_delivers_no_mix` and `a_file_that_its_server_changes_and_changes_back_through_a_map_is_not_delivered_as_a_mix`.
Leaving out any one of `FIEMAP`, the direct read, the dropping of the cache and the fresh times fails a test.

## Cost

A second reading or a resume waits for the source's dirty pages to be written, and fails if the disk does. `lanebreak cp` of 300 MB, just written to ext4 and
still open, in a development build, three runs each: 0.68 to 0.77 s against 0.73 to 0.80. A slow disk would show more. Other than on those three file systems, each piece
costs a sync, which may flush the disk's cache; not measured.

`FIEMAP` makes the first piece wait for the whole file's dirty pages, and is one more call that a filter may kill the process for. Where the direct read is used, as on NFS or ZFS, a second reading or a resume fetches the file
again, takes a second descriptor, and leaves the file out of the cache. A push of 300 MB to memory, in a development build on shared cores, three runs each: 0.91 to 1.25 s by FUSE
against 0.54 to 0.63, and 0.43 to 0.90 s on ext4 against 0.47 to 1.22. The direct read needs `/proc`; without it, pages that the client has mapped are read from its cache. While such pages are stale, the file fails as changed.
Each piece that is read from a network file system also asks its server for the times.

## Review

An independent review saw the test on disk fail without the write-back. Another process flipped both ends of a mapped file on ext4 during 80 pushes and pulls: 39 failed as changed, and no mix arrived.
A second review tried to refute the argument for tmpfs. A read lease fails alike whether or not the map is being written to. Neither a private map nor pages spliced into a pipe keep the old bytes, so neither is a snapshot.

A third review took out each part of the later fixes in turn. A test failed for each but `FIEMAP`, for which the direct read stood in, so that has a test of its own now.
It found that the second open went by `/proc/self`, which is another file for a thread with descriptors of its own. A file at rest then failed as changed. That is mended, and
`a_thread_with_descriptors_of_its_own_reads_no_other_file_the_second_time` shows it. A fourth review found no fault in that fix, but on six cores the test passed without it:
the endpoints had taken all of the 100 numbers that it sets aside. It now sets 800 aside, and fails.

It pushed, pulled and resumed nine files of 0 to 9 MB, one of them sparse, each open to a writer where that was possible. All arrived from ramfs, squashfs, a read-only mount, three overlays (one on tmpfs),
`squashfuse`, `fuse2fs`, `fuse-overlayfs` and `bindfs`, the last also with direct I/O, without `/proc`, and with `statx` or `fstatfs` refused.
By reading, two harms remain, and each ends as `Changed`. A FUSE daemon that makes up new times whenever it is asked now fails every transfer, where a short one could pass before.
And on an old kernel a `fork` during a direct read can spoil that reading.

## Closed

All of the above is of the first release.

By [a read lease that is held](../../decisions/leases-on-sources.md). The two runs that look alike are now both refused: a file that is open or mapped for writing, a file in shared memory with no lease,
and a file that a sandbox lets the sender neither lease nor write back. A map that no lease shows and no sync cleans, as on the server of a network file system, is
[a precondition](../../decisions/what-no-transfer-can-see.md), and keeps its test.

Tests: `cargo test -p lanebreak-transfer --test transfers maps::`.
