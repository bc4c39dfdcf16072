# `cp -r` confirmed an empty folder, after a clean-up of its draft

Found as: an independent review, drafts-5, C9 and journal-1

## How it showed

`rm -rf` of the hidden folder began during the commit's walk. `cp -r` exited 0, with none of 9,000 files.

## Cause

`rm` followed behind the walk, and went on after the rename.

## Fix

The times of the draft's folders are noted before it is read back, and are compared as the last step before the rename. They are compared again after it, and a file that has gone by then gives `Displaced`.
The folder is not taken back then, since its user may already have changed it. [An `rm` that has removed nothing yet](../open/bug-a-removal-of-a-draft-outlasts-its-commit.md) cannot be seen.

## Test

In `crates/transfer/src/folders/draft_tests.rs`:

- `a_copy_that_loses_a_file_or_its_parent_after_its_last_look_is_not_confirmed`
- `a_draft_that_changes_after_it_was_read_back_is_not_committed`

Each was seen to fail without the fix.

## Cost

One more look at each entry.
