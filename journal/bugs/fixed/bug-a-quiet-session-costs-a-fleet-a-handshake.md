# A quiet session costs a large fleet a handshake

Found as: the cost of [a fix](bug-a-large-fleet-lost-calls-to-a-replaced-server.md)

Kind: Restarts, failover and the rest

Users see: A call after 750 ms of silence takes four packets and two round trips, though P221 promises two packets in a fleet of over 256 sessions.

## Cause

[No protocol can keep both P221 and P28](../../decisions/sessions-that-last.md#proofs), and P28 is the stronger: a restart costs no later call.

## What was tried

The decision has every proof that was tried in place of the handshake.

## Fix

P221 is now a promise about [calls that are declared idempotent](../../decisions/idempotent-methods.md), which need no handshake. An undeclared call still takes four packets, and keeps P28.

## Test

    cargo test -p lanebreak-proto --lib after_ten_seconds_of_silence

The audit's rule `quiet.packets` counts the packets of declared calls.
