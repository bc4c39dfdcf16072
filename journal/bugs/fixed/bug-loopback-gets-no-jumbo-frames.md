# A session to a loopback address never grows to jumbo frames

Found as: [the audit's scene `cases`](../../runs/a-check-of-the-audit.md#new-scenes)

## How it showed

With an MTU of 9,000 on the loopback device, a packet to 127.0.0.1 carried 1,395 bytes of payload. One to another address of that device carried 7,663. That is less than P135 promises.

## Cause

`crates/lanebreak/src/base/link.rs` did not ask for the route's MTU if the peer had a loopback address, because the lab's switches run there and model Ethernet.

## Fix

It asks for every peer. The lab's hosts state the MTU of the switches or the relay behind their loopback.

## Test

It was an expected failure, in `crates/lanebreak/tests/api/addresses.rs`:

    cargo test -p lanebreak --test api jumbo

## Cost

Figures that were measured on a bare loopback had packets of 1,500 bytes, and were not measured again. `ip link set lo mtu 1500` gives the same conditions.
