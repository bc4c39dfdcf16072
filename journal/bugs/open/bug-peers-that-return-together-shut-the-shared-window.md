# Peers that return together shut the shared window

Found as: a third of 200 machines cut off; an independent review of 0e476101, outages-2

Kind: Restarts, failover and the rest

Users see: When dozens of a busy caller's peers return together from a network outage, its steps to all peers can take about half a second, for three seconds more. A caller that is also short of processor time sheds some.

## How it showed

[Among 200 VMs](../../runs/faults-on-separate-machines.md), at 1,800 calls a second each, a third were cut off for 3 s. The steps' P90 was 430 to 730 ms for the 3 s after that, where 100 was usual.
In a second run three callers, with 1 to 5% of idle time, failed 6,799 calls between healthy hosts. At 1,000 calls a second none failed, and the P90 was back in 1.5 s.

The review showed it on one machine, in three runs of three. 67 of 200 peers were cut off for 3 s, at 1,800 calls a second, on a path that stalls for 80 ms at a time and has no bottleneck.
It does harm only where the delay varies by tens of milliseconds. On loopback, behind a steady delay, or behind a rate limit with a deep buffer, healthy steps were slow for half a second at most.

## Cause

In the trace of one of those callers, the shared window fell from 1,024 to 1 just after the cut, and kept its tight target for over three seconds.
Each returning peer reports the tries that the outage lost. One peer's run of losses does not count, but those of many peers look just like an overflow (R6). The VMs' usual delay is far above the tight target.

## What was tried

The losses in a peer's welcome and first answer after a long silence did not count. That mends the test, but each form failed other tests of the simulator, so neither was kept. Neither ran on VMs.

| After a silence of | The test's longest call, four seeds | What then failed |
|---|---|---|
| As it is | 443 to 587 ms | |
| 500 ms (9af97350) | 38 ms | `storms:27` fails 13 calls between healthy hosts, and `a_shrunk_relapse_sheds_no_more_than_it_once_did` |
| 1.9 s (2361146e) | Under 100 ms, on one seed | `storms:27` likewise, and restarts without watermarks fail 195 calls |

Those failures were not traced. At a switch that is near its limit, the cut for an outage's losses may be just what prevents a relapse.

The review tried a third form: **a faulty peer's first report of losses does not count, unless the shared window already overflows.** Nor do the lost hellos before its welcome. It has not been kept yet.

| Real processes, three runs | Healthy steps' P90 in the second after, ms |
|---|---|
| 0e476101 | 373; 531; 509 |
| TCP | 98; 86; 89 |
| That form | 99; 102; 92 |

It mends the test below, and the storms of restarts without watermarks pass. But `a_shrunk_relapse_sheds_no_more_than_it_once_did` fails 2,016 calls, where 1,566 are allowed. The scoreboard was not run.

## Test

An expected failure in `crates/proto/src/express/tests/gates.rs`.

    cargo test -p lanebreak-proto --lib return_together

## Cost

None yet.
