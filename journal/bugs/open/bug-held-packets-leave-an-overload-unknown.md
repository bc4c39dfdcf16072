# Held packets leave some calls of an overload unknown

Found as: an independent review

Kind: Restarts, failover and the rest

Users see: If a peer is overloaded, and its path also holds some packets for hundreds of milliseconds, 1 to 5% of the calls that fail end *unknown* where they could have been shed.

## How it showed

One caller offers a link twice what it carries. Of 40,000 calls, 10 end unknown. With 0.5% of packets held for 300 ms, 240 do, and with 5%, 978. At 2bd143c3 none did.

## Cause

A peer's window [forgives loss as its wait grows](../../decisions/needless-refusals.md) (rule R6). With that rule off, none ends unknown. How the held packets add to it was not traced.

## What was tried

Forgiving at most 35% leaves 654 and 868. Without the rule, 5% of loss on idle links fails calls, and that load is ordinary.

## Test

An expected failure in `crates/proto/src/tests/steps.rs`.

    cargo test -p lanebreak-proto --lib a_few_held_packets
