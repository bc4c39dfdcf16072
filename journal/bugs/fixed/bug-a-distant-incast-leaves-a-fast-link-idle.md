# A distant incast leaves a fast link idle, if the port marks

Found as: an independent review of the bulk lane's controller

Kind: Restarts, failover and the rest

Users see: With ECN and a round trip of 2 ms, shards from many senders move at about 11 Gbit/s on a link of 100 or 400.

## How it showed

In the simulator, one host pulls 32 MB from each of fifty, through a port of 2 MB. This is the part of the link that they take.

| Gbit/s | Round trip | The first release | Now |
|---|---|---|---|
| 100 | 10 us | 92% | 92% |
| 400 | 10 us | 88% | 86% |
| 100 | 2 ms | 15% | 11% |
| 400 | 2 ms | 5% | 3% |
| 100, with no ECN | 2 ms | 18% | 86%, or 53% if the rate is not known |

## Cause

A trace shows a queue of 40 us, on a round trip of 2 ms. Its marks halved the endpoint's window and each flow's. A flow that had little credit just then was left with 0.5 MB, which grew by 1% a round trip, and its message was the last by far.

## The fix

Marks cut by no more than the queue's part of the round trip, and spare a flow's window if that is under half. A window grows by 3%. The test's load then takes over 80% of 100 Gbit/s.
A link of 400 is still not filled, since its port overflows. [The decision](../../decisions/long-paths-and-late-hosts.md) has each part alone.

## Test

In `lab/sim/tests/sim/fast_links.rs`.

    cargo test -p lanebreak-sim --test sim an_incast_from_afar

## Cost

On a long path, a flow whose own route is marked no longer slows by itself.
