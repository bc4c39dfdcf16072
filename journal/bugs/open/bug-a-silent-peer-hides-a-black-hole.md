# A silent peer delays the finding of a black hole on the way to another

Found as: an independent audit

Kind: Waits of over 500 ms, and queues

Users see: If a hop begins to drop large packets while another of the caller's peers is paused or dead, a long message through that hop can wait for 0.9 s.

## How it showed

In `lab/audit/run --seed 9417 mtu`, at db2720a0, two responses stood still for 0.6 and 0.8 s while another server was paused. No call failed.
On the virtual network, a call of 200 KB takes up to 75 ms with no silent peer, and up to 855 ms with one.

## Cause

By reading: all of a caller's tests of paths share one limit, whose gap grows to 400 ms (rule T3). Tests of the silent peer take their turns in it.

## Test

An expected failure in `crates/proto/src/tests/packet_sizes.rs`:

    cargo test -p lanebreak-proto --lib a_silent_peer_does_not_delay
