# After a kill in a commit and a new mount of an overlay, no push to that name succeeded

Found as: an independent review of 0e476101, ops-14

## How it showed

A server was killed while it had the turn, and its overlay was mounted again under another device number. Each push then failed, and blamed this very host.

## Cause

A draft from the same boot and another mount counted as another host's, though its name showed that it was made on a local file system.

## Fix

If both the draft and the server are on a local file system, a free lock frees the turn, whatever the host was called. The draft is still copied, and not taken over.

## Test

`a_local_file_system_that_is_mounted_anew_has_its_turn_freed`, in `crates/transfer/tests/transfers/turns.rs`.

## Cost

None.
