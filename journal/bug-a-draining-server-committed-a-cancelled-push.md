# A draining server committed a push that had been cancelled

Found as: an independent review

Status: mended

## How it showed

A server began to drain during a push's last sync, and the push was then cancelled, as when a job and its server are stopped together. It said `Cancelled`. When the sync ended, the object was replaced (P56, P67).
The same happened if the server's endpoint had been closed, or had been told to serve a store again.

## Cause

A push [withdraws its commit](bug-a-cancelled-transfer-replaced-its-file-afterwards.md) by a call. A draining server refuses every call, and in the other two cases the call no longer reached the service whose thread was in the sync.

## Fix

A commit that no withdrawal can reach counts as withdrawn. The endpoint sets a flag before calls stop reaching that handler, and the commit looks at it just before its rename.

Letting withdrawals through a drain would change the protocol, and would not mend the other two cases.

## Test

Three in `crates/transfer/tests/transfers/cancels.rs`, and a fourth for the push that is not cancelled:

    cargo test -p lanebreak-transfer --test transfers -- a_push_that_is_cancelled_ a_drain_stops

## Cost

A push that is in its last sync as a drain begins used to succeed. Now it fares like one that had a piece left: it goes on if the server is back within about 1.5 s, and otherwise fails and can be resumed. A folder keeps its draft.
