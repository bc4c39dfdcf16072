# Held packets leave some calls of an overload unknown

Found as: an independent review

Kind: Restarts, failover and the rest

Users see: If a peer is overloaded, and its path also holds some packets for hundreds of milliseconds, 1 to 5% of the calls that fail end *unknown* where they could have been shed.

## How it showed

One caller offers a link twice what it carries. Of 40,000 calls, 10 end unknown. With 0.5% of packets held for 300 ms, 240 do, and with 5%, 978. At 2bd143c3 none did.

After two seconds of calm, the same overload left 18,863 unknown.

## Cause

One overtaken answer reopened its peer's window, which then ignored all loss for 500 ms (rule R6). The first guess, that forgiven loss did it, was wrong.

## Fix

A path holds packets only if [a quarter of its recent answers were overtaken](../../decisions/windows-that-stay-shut.md).

## What was tried

Forgiving at most 35% leaves 654 and 868. Without the rule, 5% of loss on idle links fails calls, and that load is ordinary.

## Test

In `crates/proto/src/tests/steps.rs`.

    cargo test -p lanebreak-proto --lib a_few_held_packets
