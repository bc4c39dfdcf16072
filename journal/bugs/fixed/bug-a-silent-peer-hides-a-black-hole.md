# A silent peer delayed the finding of a black hole on the way to another

Found as: an independent audit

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

## Fix

There is still one gap, which every test widens. But the test of a server that answers waits only for the last such test, and not for those of silent peers.

One draw of that mesh says little, so 40 were played:

| | Failed calls | Of those, unknown |
|---|---|---|
| Before | 8,770 | 4,456 |
| **A test of an answering server goes ahead** | 11,577 | 5,713 |
| It also puts off the silent peers' next test by a whole gap | 11,137 | 5,399 |

The last two differ too little to pay for a further rule.

## Cost

That mesh, which [fails calls anyway](../open/bug-a-busy-mesh-repairs-an-outage-too-slowly.md), fails about a third more. A caller may send two tests in a gap, for one.

## Test

It was an expected failure, in `crates/proto/src/tests/packet_sizes.rs`:

    cargo test -p lanebreak-proto --lib a_silent_peer_does_not_delay
