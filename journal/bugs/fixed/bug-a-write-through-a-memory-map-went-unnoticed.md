# A file that was written through a memory map was delivered as a mix of two versions

Found as: W16

## How it showed

A file was filled through a shared map, and filled again while it was pushed. The push succeeded, with the start of the one and the rest of the other. Pulls had the same check.

## Cause

A change was noticed only by the file's length and times. A map moves those at a page's first fault, and not at later writes.

## Fix

After its pass, a transfer compares the whole draft with the file once more. If they agree, the file held those bytes at one moment between the two. If not, a push fails
as `Changed` and a pull goes on with the new contents. Bytes that are changed and changed back between their two readings still escape on tmpfs.

That is left out only where every write would move the times: on ext4, XFS and btrfs, if nobody has the file open to write. A read lease, given back at once, tells that.

## Test

`writes_through_a_memory_map_fail_a_push_and_give_a_pull_one_version` in `crates/transfer/tests/transfers/folders.rs`: `cargo test -p lanebreak-transfer --test transfers memory_map`.

## Cost

Any other file is read twice, at both ends, and so is one of another user unless the sender is root. `lanebreak cp` of 1 GB between folders on tmpfs, over loopback,
in a development build on four shared cores, three runs each: a push took 1.43 to 1.54 s against 0.97 to 1.06, and a pull 1.16 to 1.83 s against 0.83 to 1.66.
On ext4 the runs varied too much to show a difference. An offer has one more byte. A program that opens the file to write in the instant of the lease waits for that instant,
or gets `EWOULDBLOCK` if it asked not to wait, and the sender gets a `SIGURG`.

## Review

An independent review saw the test fail without the fix. It made 9,946 pulls of a file that another process opened to write 1.9 million times, half of them without waiting.
No signal ended the server, no open took over 0.4 ms, and 1,736 got `EWOULDBLOCK`. Bytes that are changed back are [an open bug](bug-bytes-changed-back-through-a-map-go-unnoticed.md).
