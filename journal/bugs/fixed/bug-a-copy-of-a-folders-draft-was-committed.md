# `cp -r` committed a half-filled copy of its draft

Found as: an independent review, files-2

## How it showed

The destination's parent was replaced by a copy of itself during `cp -r`. That exited 0, with 52 of 64 MiB zeros.

## Cause

The writes and the sync used the old parent. The rename looked the parent up again, and found the draft by its name alone.

## Fix

A commit checks that its path still leads to the parent that it holds, and from there to the very folder that it has read back. If not, it starts again.
A folder in place gets the same check. A parent that moves in the instant of the rename gives `Displaced`, as for a file.

## Test

In `crates/transfer/src/folders/draft_tests.rs`:

- `a_copy_of_a_draft_that_takes_its_place_is_not_committed_for_it`
- `a_folder_in_place_that_goes_after_it_was_compared_is_not_confirmed`

Each was seen to fail without the fix.

## Cost

A few lookups for each commit.
