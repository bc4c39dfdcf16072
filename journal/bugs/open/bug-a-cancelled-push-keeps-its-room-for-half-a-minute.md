# A cancelled push keeps its room for half a minute

Found as: an independent review, what is left of [keeper-10](../fixed/bug-a-failed-push-kept-the-disk-full.md)

Kind: Restarts, failover and the rest

Users see: For 30 s after a push is cancelled, as after its pusher's death, another push that needs its draft's room is refused with "No space left on device".

## Cause

A push that is cancelled before its commit tells nobody, so its draft stays open until the server forgets it. Nothing has been tried.

## Test

    cargo test -p lanebreak-transfer --test transfers cancelled_push_is_idle
