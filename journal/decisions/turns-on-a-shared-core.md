# Turns on a shared core

## The problem

A step's P99 is nearly twice its median, flood or no flood, and even for steps that overlap no other. So we sorted steps by what they had met, from the lab's own records.

- **The timer tick** comes to all cores at once, every 4 ms, and adds about 45 us to the one step in twenty that it hits.
- **Another step** within 100 us adds 35.
- **Each further server that a step needs on one core** adds 15. The last handler starts at 80 us where a core has one, and at 135 to 150 where it has five.
- **A round of idle turns** takes 25 us with nine servers on a core. A turn costs 2.8 us, of which a bare `sched_yield` between processes is 1.4.

With more hosts the last two decide everything. Across eight racks, 57 servers shared a core while switches with a twentieth of that work had one each.

## The options

Figures are P50 / P99 in microseconds, over the quiet and flood phases of one round on a 32-core Xeon VM. Each is the mean of two runs in turn, unless said.
`scripts/vary-steps` writes the loads.

**Make a visit cheaper.** Every turn begins with a cold TLB, so we tried to touch fewer pages. These are medians of four runs of `steps`:

| As it was | Fat LTO | The program in huge pages | and the heap too |
|---|---|---|---|
| 148 / 289 | 142 / 269 | 155 / 329 | 146 / 296 |

Runs of one build differ by more than that. None was kept.

**Let light servers sleep on a core that others keep awake** (6bc8dd9). Under `SCHED_BATCH` a wake-up needs no interrupt, and a sleeper takes no idle turns. Or just **give the crowd more cores**.

| Eight racks | P50 / P99 |
|---|---|
| As it was | 506 / 866 |
| All servers sleep | 327 / 956 |
| The same, on nine cores | 239 / 624 |
| Three on each of the nine yield, and the rest sleep | 247 / 572 |
| All yield, on nine cores | 362 / 606 |
| *A second series:* as it was | 508 / 833 |
| Six on each of nine yield | 230 / 521 |
| **All yield, on eleven cores** | 285 / 506 |

Sleeping wins the median and not the tail: a visit to a sleeper takes 26 us, and the slowest step is the one with seven visits on one core. We had expected it to win both. In `steps` itself it changed nothing.
More cores for the crowd is the simpler change, and was kept. It leaves two racks seated as they were, since it did not help several callers there. Four racks went from 421 to 345.

On the EPYC, in the three pairs of five that its host left alone, eight racks' median fell from 800-930 to 520-560. **Its P99 did not**: 1.4 to 2.0 ms before, and 1.4 to 2.1 after. This is the instrument, not the transport.

## What it showed about the default

In the first of those trials, sleepers had a P99 of 1,352 us, and 752 once they stopped waking for their statistics. A lane published its numbers a millisecond after they changed,
so every lone call cost a server a timer and a second wake-up. That is how most users' lanes run. A lane now publishes before it sleeps (c860ed5).

| `steps --sleeping-hosts`, P99 in us, in turn | Before | After |
|---|---|---|
| Xeon, quiet and flood together | 1387, 1700, 3123, 2390, 1849 | 1102, 1007, 1347, 1348, 1070 |
| EPYC, flood (`one-caller`) | 2855, 2870, 2853 | 2948, 3662, 2859 |
| EPYC, quiet | 7660, 2679, 3369 | 2479, 2875, 2457 |

So it is a gain on the Xeon alone, where the two builds also differed by some changes to bulk recovery. On the EPYC the quiet median fell by 8 to 21%, and the flood's tail stayed.
Two more pairs there met a busy hypervisor, and had P99s of up to 270 ms with either build.

It may have a cost. At 1,000 calls a second, a blocking call's median was 91, 92 and 98 us before, and 99, 137 and 148 after, in turn. At just that rate the old timer woke a lane as its next call came,
which could explain it. We did not check.

## Not built

A process that watches all of a core's sockets and hands the core to whoever has a packet would save the idle round, perhaps a tenth of the step. It would be a better lab and the same transport.
