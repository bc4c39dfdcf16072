# A folder's push failed if its consumer took a file as soon as it appeared

Found as: an independent review, copies-12

## How it showed

19 of 20 pushes ended as `Displaced`, though each had arrived whole.

## Cause

[The look after the rename](bug-a-folder-was-confirmed-while-its-draft-was-removed.md) came only after the clean-up and the syncs.

## Fix

It is the next step after the rename. A file that is taken in that instant still cannot be told from one that a clean-up has removed.

## Test

`a_file_that_is_taken_from_the_new_folder_during_the_last_sync_does_not_fail_the_copy`, in `crates/transfer/src/folders/draft_tests.rs`. It was seen to fail without the fix.

## Cost

None.
