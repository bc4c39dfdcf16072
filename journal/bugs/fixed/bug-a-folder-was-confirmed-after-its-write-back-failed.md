# `cp -r` confirmed a folder whose write-back had failed

Found as: an independent review, files-3 and drafts-1

## How it showed

A thin volume's pool was full for a moment. `cp -r` exited 0, and after a remount up to all of its blocks were zeros.
It took a resume after another program's sync or after SIGTERM, a folder that plain `cp` had put in place, or only memory pressure.

## Cause

Linux reports a failed write-back once, and forgets it when it evicts the inode. A folder's draft keeps no file open, trusted a later sync, and compared left-over blocks through the cache.
For a folder in place, a failed sync led to a second attempt, whose sync succeeded. [Files had a fix](bug-a-copy-was-confirmed-after-its-write-back-failed.md) that folders lacked.

## Fix

Every draft, and every folder that is found in place, is synced and then read back past the cache. A draft that differs is set aside, and a new one takes its right blocks. The options are under [reading drafts back](../../decisions/drafts-are-read-back.md).

At first a draft that could not be read failed the copy. But lost blocks can be unreadable after the disk has been mended, so only a second such draft does now.
The reproduction of drafts-1 allows its emulator 115 s, which the first run with the fix exceeded. A copy that allows 400 s showed 7 MiB fetched again, and no wrong block.

## Test

In `crates/transfer/src/folders/draft_tests.rs`:

- `a_draft_whose_failed_write_back_is_not_reported_to_it_ends_up_on_disk`
- `a_folder_in_place_whose_write_back_has_failed_is_never_confirmed`

Each was seen to fail without the fix.

## Cost

One reading from the disk. The figures are under [reading drafts back](../../decisions/drafts-are-read-back.md).
