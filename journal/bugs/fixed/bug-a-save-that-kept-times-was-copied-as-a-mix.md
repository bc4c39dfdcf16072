# A save by `cp -p` was copied as a mix of two checkpoints

Found as: an independent review, admin-3

## How it showed

13 files were overwritten by `cp -p`, one every 0.3 s. `cp -r` began in the middle, and exited 0 with 8 old files and 5 new.

## Cause

A file's rest was counted from the older of its two times, so one whose time was set back had always rested. The five seconds for unleased files used the same function.

## Fix

It counts from the newer. A survey that has to hash again now also needs the same hashes before and after a rest, since such a save may move no time of writing at all.

## Test

`a_folder_is_not_copied_within_a_second_of_a_write_whose_time_was_set_back`, in `crates/transfer/tests/folders/changes.rs`, failed without the fix.

## Cost

A rename, a link or a `chmod` now begins the wait too: a second for a folder, and five for a file without a lease.
