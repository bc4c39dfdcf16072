# A push moved to a clone of its disk that had an older draft

Found as: an independent review, steward-4

## How it showed

A standby's disk was a snapshot that held an interrupted push's draft. During a restart of its own server, a later push was confirmed by the standby.

## Cause

Any draft of that name passed for the push's own.

## Fix

The other server must have the very drafts that the push's own had. A file's draft has a new name in each attempt. [A folder's has not](bug-a-folders-push-moves-to-a-clone-that-has-its-draft.md).

## Test

`a_push_does_not_move_to_a_clone_that_has_an_older_pushs_draft`, in `crates/transfer/tests/transfers/replicas.rs`, failed without the fix.

## Cost

A push waits for its own server, though another has the same folder, if the name's drafts have changed since it began.
