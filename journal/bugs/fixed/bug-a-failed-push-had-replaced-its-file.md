# A push failed with the new contents in place

Found as: second-11

## How it showed

A push to a folder that its server could write and not list was refused, and the old file had been replaced. Any error of the folder's sync did the same.

## Cause

The folder was opened and synced only after the rename, and that error looked like any other.

## Fix

All that can fail before the rename now does. What is left is the disk's failing to sync the folder, which can only follow the rename. That has an error of its own, `Unsynced`,
which says that the new contents are in place. `resume` sends them again.

The rename is not undone. The undoing would need the very sync that has failed, so after a crash either file could be there, and "it has its old contents" would be no truer.

## Test

In `crates/transfer/src/disk/file_draft_tests.rs`, by `cargo test -p lanebreak-transfer --lib file_draft`:

- `a_folder_that_cannot_be_opened_for_its_sync_keeps_its_old_file`
- `a_failure_after_the_rename_says_that_the_new_contents_are_in_place_and_can_be_resumed`

## Cost

A new error, with the status 507.

## Review

An independent review read the fix and ran the first reproduction again, which holds. It found no hole.
