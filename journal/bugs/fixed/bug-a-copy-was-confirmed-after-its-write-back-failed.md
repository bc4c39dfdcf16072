# After a failed sync, running `cp` again confirmed bytes that were not on disk

Found as: storage-1

## How it showed

On a thin volume with a full pool, `cp` failed. With the pool extended it "resumed" all 60 MB and exited 0. After a remount all were wrong.

## Cause

Linux reports a failed write-back once, and keeps the pages in its cache, marked clean. The resumed pass compared those, and the second sync had nothing to do.

## Fix

A draft whose sync fails is removed. Since somebody else may have heard of the failure, a left-over draft is synced and dropped from the cache before it is compared.
One that cannot then be read is removed, and the transfer starts again. A draft that has failed a write is opened anew before it is committed.

## Test

In `crates/transfer/tests/transfers/disks.rs`, by `cargo test -p lanebreak-transfer --test transfers disks::` as root:

- `a_push_that_resumes_after_a_failed_write_back_is_on_disk_whoever_heard_of_the_failure`

In `crates/transfer/src/disk/file_draft_tests.rs`, by `cargo test -p lanebreak-transfer --lib file_draft`:

- `nothing_is_resumed_from_a_draft_whose_sync_has_failed`
- `a_draft_that_has_failed_a_write_must_be_opened_anew_before_it_is_committed`

## Cost

Resuming from a draft that was closed first waits for its sync, and reads it from the disk. After a failed sync all is sent again. Not measured.

## Review

An independent review read the fix, ran the first reproduction again, and saw the test on a loop device fail once the cache was no longer dropped. It found no hole.
It checked that the one test of `folder_tests.rs` is unchanged in `file_draft_tests.rs`.
