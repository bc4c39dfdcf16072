# A push whose cancellation was lost said nothing when it was dropped

Found as: an independent review

Status: mended

## How it showed

A push was cancelled during its server's last sync, while the path was cut. The path healed and the program dropped the push. When the sync ended, the object was replaced (P67).
A push that had [only failed](bug-a-dropped-push-that-had-failed-still-committed.md) would have been withdrawn by that drop.

## Cause

`cancel` forgot the unanswered commit as it began to withdraw it, whether or not the server then heard.

## Fix

A withdrawal that gets no answer puts the commit back, for the next `cancel` or the drop.

## Test

In `crates/transfer/tests/transfers/cancels.rs`. It needs root and `nft`.

    cargo test -p lanebreak-transfer --test transfers was_not_heard

## Cost

Such a drop keeps the endpoint for up to a second more, unless that is closed. A server that hears none of the tries still commits, as the guide says.
