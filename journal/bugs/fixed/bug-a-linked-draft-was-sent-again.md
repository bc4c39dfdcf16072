# After a backup by `cp -al`, a resumed push sent everything again

Found as: an independent review, ops-25

## How it showed

All 67 MB were sent, though the draft had over 40 MiB.

## Cause

A draft with a second link was never read. Another user could have linked one of the server's private files there, and a peer may ask for a draft's hashes.

## Fix

It is copied if its folder is ours, and nobody else may write to that. In a folder that users share it is still sent again.

## Test

`a_draft_that_a_backup_has_linked_is_resumed_unless_another_user_could_have_planted_it`, in `crates/transfer/tests/transfers/operators.rs`. It was seen to fail without the fix.

## Cost

A copy of the draft.
