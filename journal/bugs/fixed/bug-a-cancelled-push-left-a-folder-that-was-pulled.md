# A cancelled push left a folder that a pull confirmed as empty

Found as: an independent review, ops-14

## How it showed

A push to `runs/step-100/model` was cancelled. A pull of `runs/step-100` then exited 0 with no files, and a push to that name was refused.

## Cause

A push makes the folders above its draft as it begins.

## Fix

Each such folder gets a hidden mark, which a commit below it removes. While a marked folder holds only drafts and marked folders, a pull does not find it, and a folder's commit to its name removes it.
The host's own programs still see it, and a single file cannot be pushed to its name.

The draft could lie in the nearest folder that exists. That was not built: rivals would then have drafts in different places, and the turn rests on their having one.

## Test

In `crates/transfer/tests/transfers/operators.rs`:

- `a_folder_that_was_made_only_for_a_draft_is_neither_pulled_nor_in_the_way`

Each was seen to fail without the fix.

## Cost

An empty file for each new folder, until the commit.
