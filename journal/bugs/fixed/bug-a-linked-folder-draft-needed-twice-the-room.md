# A backup by `cp -al` failed a folder's pull with a full disk

Found as: an independent review, copies-8

## How it showed

A pull of 60 MiB to a disk of 90 failed, after its destination was backed up by links at 35 MiB.

## Cause

[A fix](bug-a-resume-wrote-through-hard-links.md) copied the whole draft if any file had a second name.

## Fix

Only unfinished files are copied.

## Test

`a_backup_by_hard_links_does_not_double_the_room_that_a_draft_needs`, in `crates/transfer/src/folders/draft_tests.rs`. It was seen to fail without the fix.

## Cost

What an unfinished file holds [still takes room twice](../open/bug-a-linked-unfinished-file-needs-twice-the-room.md).
