# Plain hosts, and TCP at its best

## The problem

Every figure so far was of threads that poll on cores of their own, told the link's rate, with memory reserved. No user has that. The lab's
default host is now the README's program, and its rivals run from Tokio on the same cores.

Figures are microseconds from a step's issue, on a 32-core Xeon VM with other work beside it. Between runs of one binary a quiet P99 ranged from 1,200 to 3,700,
so variants were compared *within* a run wherever they could be.

## Awaiting a step

`Step::into_calls` would give each call its own end, but the README awaits a step whole, and that is the path that has to be quick. Taking a step apart wakes its task
for each reply, and skips whatever `Step` does to wait well. So a step of short calls is awaited whole, and its calls share an end. It is taken apart only where
that would mislead: when it has a long call, or the run has outages. The cost is that single calls' figures in `steps` are the steps' own. `incast` still times single calls.

## Cores

A host that may use every core gets a Tokio worker for each, so 120 hosts would have thousands. Sets of two cores, and of four where hosts must share, keep that small.
Neither number was compared with others. 120 hosts carried 150,000 calls a second (steps of 12, 3 s, one run each) with no error:

| | step P50 | P99 |
|---|---|---|
| Lanebreak, process rack (switches' P99 lag 163) | 681 | 3,049 |
| Lanebreak, kernel rack | 1,094 | 6,989 |
| `tcp-dscp`, kernel rack | 835 | 3,545 |

The schedule thread is late by 25 to 80 at the median and 90 to 400 at P99. That would pull ratios toward 1, so the report has both timings.

## TCP at its best

The first plain TCP had the step's own task write to each peer in turn, as the polling one did when it had one thread. We expected a hand-over to cost more than it saved, since waking a thread is slow here.
That was wrong. Two runs of `steps-few` on the kernel rack over `tcp-careful`, with the variant changing every 20 steps:

| | lone P50 | quiet P50 | quiet P99 | flood P99 |
|---|---|---|---|---|
| The step's task writes | 525, 452 | 570, 493 | 1,596, 1,284 | 1,575, 1,334 |
| and handlers run in the reading task | 480, 405 | 552, 477 | 1,476, 1,303 | 2,639, 1,428 |
| **Each connection's task writes** | 442, 406 | 431, 394 | 736, 782 | 1,107, 1,186 |
| and handlers run in the reading task | 411, 362 | 396, 365 | 649, 711 | 1,123, 1,079 |

Ten writes in turn are most of a step, and idle workers steal them. It costs about 15% more processor time. The last row is 5 to 12% quicker again at the median and in the quiet, but its handlers
could not wait or work for long, as a `Handler::tokio` can. So the yardstick keeps a task for each call, and a lead over it of less than a tenth is no lead over every TCP.

Tried between runs, two each, where only large differences would show:

- No slow start after idle: quiet P99 2,001 and 1,081, against 1,567 and 1,334. Left at the kernel's default.
- The bulk worker's long time slice: flood P99 1,377 and 1,668 with it, 1,911 and 1,729 without. Kept.
- Three long calls at a time, not two: the same 8.9 Gbit/s. `tcp-careful` got 8.1 to 9.2 over all runs and `tcp-dscp` 9.2, so its one worker is probably the limit.
- Pacing tuned `tcp-dscp`'s bulk to the link's rate: flood P99 987 and 753, against 1,204 and 1,060. Kept.

One round of `steps-few` on the kernel rack, with plain hosts, a run each (Lanebreak's are the range of three):

| | lone P50 | quiet P99 | flood P99 | Gbit/s | processor time a step |
|---|---|---|---|---|---|
| Lanebreak | 583 to 624 | 1,235 to 3,744 | 2,378 to 3,325 | 8.3 to 8.6 | 3,050 to 3,270 |
| `tcp-dscp` | 452 | 879 | 4,695 | 9.19 | 1,505 |
| `tcp-careful` | 548 | 926 | 1,528 | 8.10 | 1,601 |
| `quic` | 850 | 2,356 | 7,831 | 8.36 | 4,294 |
| `grpc` | 968 | 22,833 | 1,365,222 | 7.11 | 5,324 |

gRPC's caller has too few cores for 45,000 calls a second and the shards, and another program was running.

## What tuned hosts lost, and kept

`Builder::on_poll` let a polling thread end service times, which [was worth](service-times.md) about 90 of a lone step's 290. Only the lab needed it, so a thread does that again, for every transport alike.

We meant to delete two parts of the tuned placement. In runs taken in turn, neither was free to lose, though both differences are near the noise. Both stay.

| Flood P50 / P99 | as it is | without |
|---|---|---|
| [Near cores](near-cores.md), `one-caller` | 245/570, 205/472, 223/519, 228/535 | 250/569, 274/690, 221/452, 281/700 |
| [More cores for a crowd](turns-on-a-shared-core.md), `eight-racks` | 487/1,133, 300/714, 381/797 | 510/989, 464/999, 461/866 |
