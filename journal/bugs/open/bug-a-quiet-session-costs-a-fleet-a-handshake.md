# A quiet session costs a large fleet a handshake

Found as: the cost of [a fix](../fixed/bug-a-large-fleet-lost-calls-to-a-replaced-server.md)

Kind: Restarts, failover and the rest

Users see: A call after 750 ms of silence takes four packets and two round trips, though P221 promises two packets in a fleet of over 256 sessions.

## Cause

[No protocol can keep both P221 and P28](../../decisions/sessions-that-last.md#proofs), and P28 is the stronger: a restart costs no later call.

## What was tried

The decision has every proof that was tried in place of the handshake.

## Test

The audit's rule `quiet.packets` is broken by it, and so is this:

    cargo test -p lanebreak-proto --lib needs_no_handshake
