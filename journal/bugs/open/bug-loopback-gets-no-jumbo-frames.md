# A session to a loopback address never grows to jumbo frames

Found as: [the audit's scene `cases`](../../runs/a-check-of-the-audit.md#new-scenes)

Kind: Restarts, failover and the rest

Users see: Packets to a loopback address stay at 1,500 bytes by default, although the path carries jumbo frames. No call fails.

## How it showed

With an MTU of 9,000 on the loopback device, a packet to 127.0.0.1 carried 1,395 bytes of payload. One to another address of that device carried 7,663. That is less than P135 promises.

## Cause

`crates/lanebreak/src/link.rs` does not ask for the route's MTU if the peer has a loopback address, because the lab's switches run there and model Ethernet.

## What was tried

Nothing. A fix would have the lab state its MTU, and would change every figure that was measured on loopback.

## Test

An expected failure in `crates/lanebreak/tests/api/addresses.rs`:

    cargo test -p lanebreak --test api jumbo
