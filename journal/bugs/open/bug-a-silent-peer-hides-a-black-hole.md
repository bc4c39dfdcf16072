# A silent peer delays the finding of a black hole on the way to another

Found as: an independent audit

Kind: Waits of over 500 ms, and queues

Users see: If a hop begins to drop large packets while another of the caller's peers is paused or dead, a long message through that hop can wait for 0.9 s.

## How it showed

In `lab/audit/run --seed 9417 mtu`, at db2720a0, two responses stood still for 0.6 and 0.8 s while another server was paused. No call failed.
On the virtual network, a call of 200 KB takes up to 75 ms with no silent peer, and up to 855 ms with one.

## Cause

By reading: all of a caller's tests of paths share one limit, whose gap grows to 400 ms (rule T3). Tests of the silent peer take their turns in it.

## What was tried

A limit of their own for the tests of silent peers mends it, but was undone: a busy mesh then fails far more calls after an outage. These are the failed calls of `meshes:733`, on its own seed and four others.

| | |
|---|---|
| One limit, as it is | 20; 66; 88; 50; 65 |
| One for silent peers, and one for those that answer | 364; 112; 182; 2,485; 1,766 |
| The same, but one for all amid congestion | 1,385; 1,443; 288; 289; 245 |

That was not traced. Probably the outage's tests now widen the gap for the congestion that follows, in which a test can take loss for a black hole. A cure has to keep that.

## Test

An expected failure in `crates/proto/src/tests/packet_sizes.rs`:

    cargo test -p lanebreak-proto --lib a_silent_peer_does_not_delay
