# A step can be shed in part

Found as: an independent review, journal-57 and record-6; an independent review of 0e476101, history-7

Kind: Restarts, failover and the rest

Users see: If a peer is overloaded and keeps being stopped, as by a CPU quota, a step's calls to it can end *not executed* while the step's other calls run. So can a step's calls in an overload of the network, if you take their results as `arrivals`.

## How it showed

Steps of 12 calls go to one peer, whose port narrows to a third of their rate. Nine steps had both outcomes (P25). With one call for each of 12 peers, none had.

## Cause

By reading, a step is admitted whole, but its calls leave only as their peer's window lets them. Those that have not left a round trip before their deadline end there.

## What was tried

[Overloads are now proven sooner](../../decisions/a-host-that-is-short-of-time.md), so steps seldom leave at their last moment. That load has no such step, and record-6 has 7 of 9,000, for 1,936.
Exactly paced steps to three peers had 1,222, since [waiting steps hid two peers' losses](../fixed/bug-waiting-steps-hid-a-peers-losses.md). They now have none, but those to two peers have 25 of 4,500, and those to six have 12.

Giving the rest of a step twice its peer's window near the deadline made 28 of the nine. Exempting a step only for peers that have no queue left the 1,222 as they were.

Admitting a step only when its window holds all of it would never admit one that is wider than the window.

## Mended in part

[A step starts](../../decisions/gates.md) only when every window that it needs has room, and its calls to one peer then leave as one bundle. The loads above now shed no step in part, and are ordinary tests in `crates/proto/src/tests/sudden_overloads.rs`.
That is no guarantee: a bundle can still expire while it waits for its window, and one small change to the timing of batches made 37 such steps.

**A new case came with that.** A step's calls to [a throttled peer](../../decisions/windows-beside-gates.md#a-throttled-peer) are shed apart on purpose, and P25 has no such exception. With one host of four at 12% of a core, 6,805 of about 12,000 steps are shed in part.

Deleting that rule keeps P25 in this load, and finishes as many whole steps. In commit 7ff5531f, `LB_X=4` does so:

| Of 12,000 steps | Shed in part | Finished whole | Failed calls | Unknown |
|---|---|---|---|---|
| A throttled peer's calls are shed apart | 6,805 | 4,028 | 41,362 | 0 |
| Steps are shed whole | 0 | 4,020 | 95,698 | 46 |

But most of those calls are between healthy hosts, and `a_mesh_with_one_throttled_host_fails_no_call` allows 75,000, as it did for bcfcbf23. So the rule stays.
No rule can meet both: two thirds of the steps must fail, and they have 96,000 calls. The cure is that the throttled host carries its load, [as it does over TCP](bug-a-host-short-of-processor-time-collapses.md).

The review of 0e476101 showed that case on real processes, with an overloaded server that kept being stopped. In five runs 573, 586, 567, 571 and 7 of about 5,200 shed steps ran in part, and none in four runs of its control.
One of its records has about 700 such steps with no stop, on full cores, which it could not repeat. [Hedged calls](bug-a-shed-step-runs-its-hedged-calls.md) are a further case.

## Test

An expected failure in `lab/sim/tests/sim/quota.rs`.

    cargo test -p lanebreak-sim --test sim steps_that_call_a_throttled
