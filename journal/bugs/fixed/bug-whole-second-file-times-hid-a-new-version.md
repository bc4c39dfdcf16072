# Where file times are whole seconds, a pull returned a mix of two versions

Found as: storage-8

## How it showed

On ext4 with 128-byte inodes, the third of three pushes in one second had the first one's inode, length and times. A pull across them matched none. The fence could be fooled alike.

## Cause

Times were taken to tick within 10 ms.

## Fix

Whoever relies on a time holds the file open until its tick is over, so any later file has another inode or a later time. A time with no nanoseconds has a tick of a second,
or two on FAT. That holds for a source, for the version that the fence reads, and for the one that a push makes.

## Test

In `crates/transfer/tests/transfers/disks.rs`, by `cargo test -p lanebreak-transfer --test transfers disks::` as root:

- `where_times_are_whole_seconds_a_pull_does_not_mix_two_files_that_had_one_inode`
- `where_times_are_whole_seconds_no_version_of_a_file_comes_twice`

## Cost

On such a file system each push takes up to a tick longer, and so does sending a file that has just changed. None elsewhere.

## Review

An independent review read the fix and ran the first reproduction again. Without the wait it saw both tests fail, that of the pull in four runs of five. It found no hole.
A read that was still under way could keep the old inode from being used again. The test now waits for those, and without the fix failed in ten runs of ten.
