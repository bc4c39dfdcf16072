# The bulk lane on long paths and late hosts

## The problem

[The bulk controller](the-bulk-controller.md) left five things bad.

- A caller that pushes shards had a step P99 of 6.2 ms, for the first release's 2.0.
- With ECN and 2 ms of round trip, an incast took 11% of 100 Gbit/s.
- On 51 busy VMs with 3 ms of round trip, the main job had 0.66 to 0.77 Gbit/s, for TCP's 0.92 to 1.10. `busy-shards` had 0.8 of TCP.
- A receiver that is short of cores fails floods of pages, where TCP slows down.
- The rules for turns had eleven constants and six cases.

At abdb293a every change below has a switch in the environment.

## The NIC's queue

Each socket had the whole limit, and a thread with stripes has a socket for each path. The test for an idle link also missed those sockets, so the limit kept growing.

| `lanebreak figures push --quick`, 32 idle cores | Flood P99, ms |
|---|---|
| Before | 5.6, 85, 6.2 |
| **One limit for all of a thread's sockets** | 3.7, 26, 3.9 |
| That, with no stripes | 3.0, 40, 2.9 |
| That, with the controller below and the express lane's later mends | 3.1, 2.9 |
| And the limit shrinks by a twelfth, for a thirty-sixth | 2.5, 2.9, 2.8 |
| `tcp-careful` | 3.9, 3.9 |

The outliers were not traced, and a later run still had 17. The quicker shrinking was not kept: behind an uplink of 20 Mbit/s it fails calls in 11 simulated runs of 16, for none of 8.
One limit for all threads was not built. It is the next thing to try, since six threads each keep 16 KiB and a burst.

## The controller

4,806 runs of about 700 tuning loads drew the switches at random, around the set that was first chosen. Figures are percent, and under 1% of goodput is noise.

| Change, alone | Goodput | Drops | Notes | Kept |
|---|---|---|---|---|
| A mark cuts by the queue's part of the round trip at most | +0.2 | -1 | 100 Gbit/s at 2 ms: 32, for 9 | yes |
| Marks cut no flow's window | +0.1 | 0 | With the last: 63. But eight paths then carry 10.5 Gbit/s, for 11.2 | only if the queue is shorter than the path |
| A window grows by 3%, for 1% | +1.4 | +3 | `an_incast_from_afar_…`: over 0.8, for 0.72 | yes |
| The margin is twice the jitter | +1.6 | +2 | The busy VMs: 0.86 to 0.90 Gbit/s | narrowed |
| A grant that brings nothing counts as one loss | +1.5 | +2 | Crowds +4 | narrowed |
| The simpler turns of [the rival](rival-bulk-controllers.md) | +0.1 | 0 | Half the code | yes |
| No trial of a deferred message while there is a queue | -0.5 | 0 | `waiting_pages_do_not_fail_…` stalled in the one run without it | yes |
| The endpoint's window is cut to 0.85 | +1.7 | +4 | Beside TCP +6, but shared ports drop 14 more | no |
| Startup doubles every round trip, and not every second one | +0.4 | +1 | 10 Gbit/s at 4 ms: twice the drops | no |
| Undoing cuts for chunks that turn up | 0 | +1 | | no |
| More credit at a pressed host (two ways); waiting for room for a whole run | -0.5 to +0.1 | +1 | | no |
| A loss rate over a round trip; gentler cuts for loss; a flow's cut from half its window | -0.5 to -0.2 | +1 | | no |

**The simulator hid a regression again.** With that first set, real `pullers-10-known` dropped 6.8% for 0.4%, and `pullers-2-apart` 6.7% for 3.5%.
Between near hosts the jitter is our own bursts, and eight margins filled the port. So jitter now counts only if the path or the lateness is over 500 us, and endpoints divide it. A lost grant counts once only if there is no standing queue.

Two tests then showed more. A port that marks every burst stopped all growth, so a queue under 3% of the round trip now cuts nothing.
And the rival's turns left a dead sender's messages in line, where each was granted and fell silent in turn.

With 2 ms of round trip, the incast of `fast_links.rs` now takes 85% of 100 Gbit/s, where its first round trips allow 89%. Of 400 it takes only 16%: the port holds 40 us, and overflows.

## Busy cores

`busy-shards` on 32 cores, two runs each. TCP had 7.3 Gbit/s, and dropped 1.2%.

| | Gbit/s |
|---|---|
| Before | 6.1, 6.4 |
| Threads never give way | 6.6, 6.3 |
| A short time slice; booking twice as far ahead; three times the cushion; twice the credit | 5.8 to 6.5 |
| The first set above | 6.3, 5.8 |
| That, with no giving way, no single chunks after a silence, a margin for all jitter, and 10% of loss tolerated | 7.6, 7.7 |

Three of those last four were kept, for late or pressed hosts only, with 5% of loss. Threads still give way.

## The result

585 bulk loads on fresh seeds (7000 and up), beside db2720a0: 4.4% more goodput, and the same step P99. Errors fell from 1,100 to 829, and unknown outcomes from 23 to 5.
**But drops rose by 40%**, seven loads fail calls for six, and `tcp-neighbours:7070` now stalls. Its calls wait at their caller, and on twelve other draws it stalled at abdb293a too. Step P99 rose by 17% at shared ports, and by 21% in overloads.

| `lanebreak figures NAME --quick`, 32 idle cores | Each run |
|---|---|
| `push`; `default`; `busy`; `fifo`: flood P99, ms | **17, 2.9**; 1.8, 1.7; 33, 17; 2.2 |
| `pullers-2`; `-10`; `-10-known`; `-25`: % dropped | 0; 0.12; 0.15, 0.34; 0.12 |
| `pullers-2-apart`: % dropped; P99 (TCP earlier: 3.9; 23) | 3.4, 3.4; **74, 38** |
| `neighbour`; `neighbour-fifo`: Gbit/s | 5.2; 5.3 |
| `busy-shards`: Gbit/s (TCP: 7.2) | 6.2, 6.7, 6.4 |
| `pages-10`: failed; median page, ms | 0; 10 |
| `starve-tuned`: failed | **0, 1,221** |

`starve-tuned` overflows a socket. A bound on each thread's credit was added for that, and **did not help**. Credit of silent messages counts against no bound, which is the next suspect.

## Too few cores: not mended

`pages-3` on three cores, and `pages-10` on ten, still fail from a tenth to most of their calls. TCP fails none, though its median page then takes about 2 s.
A trace showed one livelock: all 32 sends of a pass went to turns, and no credit was out. Scheduled grants now come first. Senders also plan less often, and pages that have had a turn still form convoys.
None of that changed the outcome, and nor did more credit, rarer plans at the receiver, or deferring earlier. With no turns at all, four cores failed at most one call where they had failed 19,000.

The profile is flat. Every call is admitted, announced, polled, planned and given turns at the rate at which it is offered, and that work crowds out the bytes. TCP does nothing for a call until its turn.
**The cure is backpressure at the caller**: calls to a peer should wait unsent while a pressed host has thousands of its responses. That was not built.
