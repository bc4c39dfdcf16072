# A pull that could never fit removed a running rival's draft

Found as: an independent review, copies-9

## How it showed

On a disk of 60 MiB, a pull of 100 MiB removed the draft of a paused pull of 32 MiB to the same name. Both failed.

## Cause

On a full disk every older draft of the name was removed.

## Fix

Idle drafts go first. A running one goes only if the free room and all of that name's drafts together would hold the new folder.

## Test

`a_running_rival_makes_way_only_for_a_copy_that_then_fits`, in `crates/transfer/src/folders/draft_tests.rs`. It was seen to fail without the fix.

## Cost

A walk of those drafts, on a full disk.
