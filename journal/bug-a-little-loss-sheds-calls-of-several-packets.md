# A little loss sheds calls of several packets, in sessions that begin under it

Found as: a neighbouring load of [the burst of short messages](bug-burst-of-short-messages-waits.md)

Status: open

## How it showed

One caller makes 4,000 calls a second, with requests of 6 KB, on idle links with a round trip of 10 ms. From the start, 3% of its packets are lost each way. Nine calls in ten end *not executed*, as they do at 416700f. All figures are simulated.

## Cause

A session trusts its least round trip only while four in five of its answers show no loss (rule R6). But a head of five packets is hit five times as often as one, and each loss shows twice: in the MISSING, and in the repair.
So the trust never comes, the path is taken to be 2 ms long, every loss seems to have queued, and the window shuts.

## What was tried

Calls that fail, of 96,000 on eight seeds:

| | As it is | Always trusted | A loss counts once | Its cost is divided by the head's packets |
|---|---|---|---|---|
| As above | 88,282 | 0 | 0, with stalls of 1.3 s | 0 |
| 2% of loss | 10,888 | 0 | 0 | 0 |
| 5% | 91,787 | 0 | 91,635 | 11,507, all on one seed |
| A round trip of 4 ms | 76,195 | 0 | 0 | 0 |
| The responses have 6 KB instead | 72,562 | 0 | not built for them | 0 |

None fails with 1% of loss, a round trip of 1 ms, requests of 2 or 9 KB, or loss that begins after a second.

Always trusting only proves the cause: callers that join an overload then leave 67,237 calls unknown, for 20,746.

**The last column is a cure for most of it, and no harm from it was found.** `Baseline` takes `ceil(4 / packets)` off the session's credit, for the longer of the request's head and the response's that is arriving.
The tests of the protocol and the simulator pass with it, and eleven overloads change by 2% or less in the calls that fail. It is not in the code only because it has had no independent review, and no run on real processes.
Earlier changes to this rule broke loads that only a review found.

## Test

An expected failure in `lab/sim/tests/sim/fitting.rs`.

    cargo test -p lanebreak-sim --test sim a_little_loss_sheds_no_call_of_several_packets

## Cost

None yet.
