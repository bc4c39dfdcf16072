# Below a folder of mode 0711, every push failed

Found as: an independent review, field-5

## How it showed

`cp -r` put the folder in place and failed as `Unsynced`. A single file was refused with "Permission denied".

## Cause

Each folder on the path is synced, and for that it must be opened to read.

## Fix

Where that is forbidden, the whole file system is synced.

## Test

In `crates/transfer/tests/transfers/turns.rs`:

- `files_and_folders_are_pushed_below_a_folder_that_the_server_may_not_list`

Each was seen to fail without the fix.

## Cost

Such a commit waits for other programs' writes too.
