# A draft that was a hard link, or another user's file, was written in place

Found as: storage-5

## How it showed

After `cp -al step-1 step-2`, a push to `step-2/weights` overwrote `step-1/weights`. In a folder like `/tmp`, another user made the draft, and so owned root's copy.

## Cause

Whatever had the hidden name was taken for a draft.

## Fix

A left-over is used only if it is a regular file with one name, and has the owner and permissions that a new file gets there. Anything else is removed, under its lock.
If it cannot be removed, the error names it.

## Test

In `crates/transfer/src/disk/file_draft_tests.rs`, by `cargo test -p lanebreak-transfer --lib file_draft`:

- `a_left_over_that_is_not_ours_alone_is_replaced_and_not_written_to`

## Cost

Resuming makes and removes an empty file, to see what a new one looks like. A copy that is run again by another user, or under another umask, sends all again.

## Review

An independent review read the fix, ran the first reproduction again, and saw the test fail without the count of names. It found no hole.
