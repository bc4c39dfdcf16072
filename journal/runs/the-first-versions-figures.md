# The first version's figures

Both lanes have been rebuilt since. [Performance](../../docs/performance.md) has today's figures; these are kept for the scenarios that were not run again.

Measured on the first version (0cdf825) unless another commit is given, with keys on, through the public API, at MTU 1500, on an otherwise idle VM with 32 cores of an Intel Xeon.
Hosts and switches are real processes, and the switch is software: see [the lab](../../docs/lab.md). Where three figures are given they are
seeds 1, 2 and 3, in order. The VM's host was calm. In its [busiest minutes](../decisions/near-cores.md#what-it-cannot-do), P99s were two to four times these, with or without a flood.

## The main job

    lanebreak lab steps --hosts tuned --seed N

A step is 36 calls. The flood is 50 shards of 16 MB, pulled at once by the host that runs the steps, over 10 Gbit/s. That host has four express threads and one bulk thread.

| Step latency, us | P50 | P99 | P99.9 |
|---|---|---|---|
| alone | 159, 134, 157 | 252, 213, 277 | 349, 309, 594 |
| 1,250 a second, no flood | 149, 134, 134 | 260, 234, 237 | 354, 306, 468 |
| the same, in the flood | 157, 140, 149 | **285, 244, 271** | 346, 342, 327 |

The flood adds 6 to 15 us to the median step. [Following a step](../decisions/following-a-step.md) says where the rest goes, and [a later entry](../decisions/turns-on-a-shared-core.md) what the tail is made of.
Most is the lab's: the same protocol, simulated with a core for each thread and switches that cost nothing, has a flood P99 of about 83 us.

**Even an ordinary day moves this figure by a third.** On a slower one, 4f0d638 gave 400, 341 and 319 us, and nothing since has made a step quicker.
One run of earlier code gave **634 ms**. [The likely cause](one-stall-of-half-a-second.md) is a lane that waited for the disk, which the lab now prevents. That is not proved, but it has not come again.

### Other shapes of step

    scripts/vary-steps DIR 7 && lanebreak lab DIR/SHAPE

These have uneven servers, and shards that are both pushed and pulled. All carried 9.3 Gbit/s, with no errors or drops. Each ran once, and once at 200650f, the same library, in busier minutes.

| P99, us | Quiet | Flood | Flood, at 200650f |
|---|---|---|---|
| `one-caller` | 301 | 273 | 326 |
| `four-callers` | 352 | 366 | 444 |
| `sixteen-callers` | 499 | 575 | 733 |
| `four-racks`, with shards of 8 to 64 MB | 259 | 283 | 399 |
| `eight-racks` | 406 | 443 | 1040; then 636, 870, **4369** |
| `wide`: steps of 8 to 300 calls | 717 | 702 | 858 |
| `slow-handlers` | 265 | 304 | 356 |
| `lossy`: 0.1% is lost during the flood | 227 | 464 | 456 |

**Lanes that share a core need it to themselves.** In a series during which one niced compiler was pinned to such a core, P99s were 7 to 54 ms, and `sixteen-callers` broke promises 2 (a call of 2.04 s) and 5.

## Targets

| Measure | Aim | Measured | |
|---|---|---|---|
| `steps`: flood P99 | 1.5x the quiet P99; 5x the lone median | 1.10, 1.04, 1.14; 1.8, 1.8, 1.7 | met |
| `incast`: flood P99, worst size and rack | the same | 1.09, 1.17, 1.09; 2.8, 2.5, 2.2 (68, 68, 64 us) | met |
| `incast-pull` | the same | 1.11, 1.16, 1.07; 2.5, 2.4, 2.2 (65, 65, 66 us) | met |
| Their flood P99.9 | 2x the quiet P99.9 | 1.18, 1.14, 1.13; pull 1.25, 1.18, 0.23 | met |
| Goodput meanwhile, Gbit/s | 8.8; no drops | `steps` 9.30 in each; `incast` 9.26, 9.27, 9.27; pull 9.26 in each; no drops or errors | met |
| `incast-25g` | under 10x; 20 Gbit/s | 2.6, 3.3, 4.1; 22.8, 22.9, 22.4 | met |
| Unloaded 100 B call, direct | 1.5x a bare echo | 1.97, 1.96, 1.69 (8.1, 8.0, 13.2 us) | **missed** |
| The same through the switch | 4x | **4.1**, 3.7, 3.5; pull 3.6, 3.7, **4.2** (17 to 20 us) | met in four runs of six |
| The lone step | 50x | 18, 28, 30 | met |
| 100 B calls served by one core, from 192 peers | 70% of a bare echo server | **69**, 71, 90% (317, 315, 265 k a second) | met in two runs of three |
| Allocations for a short call | none | under 50 in 10,000 calls, by a test | met |
| One 64 MB message, direct | 40% of a bare GSO stream | 46, 50, 52% (22.2, 21.7, 15.7 Gbit/s) | met |
| Four lane threads | 3x the calls; 2.5x the bulk | 3.7, 3.5, 3.9; 2.7, **2.4**, 2.8 (64, 55, 59 Gbit/s) | calls met, bulk in two runs of three |
| `mixed`: P99 over the unloaded time | 10x up to 4 MB; 40x above | worst size 3.2, 3.0, 3.3; above, 29, 16, 32 | met |
| `steps-kill`: steps that avoid the dead peer | P99 up by at most half | 261, 228, 215 us, against 294, 263, 251 outside the outage | met |
| `starve` | no errors; no stall over 100 ms | none; 58, 58, 56 ms | met only [on a calm host](#against-the-baseline) |
| `crash` | cut off: unknown; second wave succeeds | 215 unknown in each, by 0.43 s; the rest succeed | met |
| `overload` | 28 of 50 finish; the rest refused in 250 ms | 30, 30, 30; 111 ms. Short calls at most 2.5x | met |

The direct figures are from `lanebreak bench --milliseconds 500`, and the others from `lanebreak lab SCENARIO --seed N`.

- **The bare echo** takes either 4 to 5 us or 8 to 9, depending on where the hypervisor has put two cores. So ratios to it swing twofold. Lanebreak adds 4 to 5 us either way, and
  [no one part is much of that](../decisions/following-a-step.md#tried-with-no-gain).
- **P99.9** is some forty calls of a size and rack, so one pause of a core decides it, as in the quiet phase of the third pull. At 4f0d638 one run of six had 52x.
- **At 25 Gbit/s** the lab gives the receiver two bulk threads, and has no core to spare. See [the cost of a byte](../decisions/the-cost-of-a-byte.md).
- **`overload`** could finish 32, but [leaves room for the link to slow down](../decisions/room-to-slow-down.md).

## Against other transports

    sudo lanebreak figures incast --runs 3 -- --warm --hosts tuned

![Short calls' latency under a 50-to-1 incast](the-first-versions-incast.svg)

All cross the same TUN ports, with the same cores. [The peers](../../lab/peers/README.md) says how each was tuned. `incast` gives the slowest size and rack, in the median
run of three. `steps` is `lanebreak lab steps --hosts tuned --warm --tun --transport T --seed N`. No call failed.

| | `incast` lone P50 | flood P99 (worst run) | over Lanebreak | Gbit/s | `steps` quiet P99, us | flood P99, us | Gbit/s |
|---|---|---|---|---|---|---|---|
| `lanebreak` | 39 us | 71 us (81) | | 9.25 | 278, 250, 249 | **288, 257, 308** | 9.30 |
| `tcp` | 38 us | 1,029 us (1,077) | 14x | 9.08 | 389, 302, 320 | 1823, 1403, 1402 | 8.97 |
| `tcp-dscp` | 42 us | 119 us (134) | 1.7x | 8.88 | 313, 288, 283 | 715, 592, 600 | 8.99 |
| `grpc` | 66 us | 1,283 us (1,303) | 18x | 8.42 | see below | | 8.54 |
| `quic` | 53 us | 3,950 us (4,119) | 55x | 8.82 | 1694, 1542, 1647 | 4083, 4254, 3469 | 7.89 |

The aim of 10x against `tcp` is met in `incast`; on a busier day, at 4f0d638, it was 11x in the median and 5.1x at worst. In `steps` the lead is 5x. **TCP with priorities keeps promise 4 in `incast`**, and unloaded it is as quick.
Its step takes twice as long as Lanebreak's. It encrypts nothing.

**We have no fair figure for gRPC in `steps`.** Its flood P99 was 880, 236 and 333 ms, but on the lab's shared cores its servers fall behind even without the flood, where it was 27 to 162 ms.
On a busier day half of its calls failed.

## Controls

Flood P99 of the worst size and rack, and its ratio to the lone median.

| | P99, us | Ratio | Fullest port, KB | Drops |
|---|---|---|---|---|
| `incast` | 68, 68, 64 | 2.8, 2.5, 2.2 | 393, 399, 338 | none |
| `incast --no-priorities` | 260, 270, 264 | 14, 14, 14 | 387, 342, 462 | none |
| `incast --transport classic`, an imitation of Homa's settings | 66, 61, 89 | 2.3, 2.5, 2.6 | 999, 999, 999 | 1037, 533, 620 |

Without priority queues, promise 4 is missed. The two lanes and the priorities do most of the work for short calls. The small prefix and the learned budget are what keep the port from overflowing.

## What most users will get

The figures above are for lanes that poll on cores of their own. By default they sleep. From `lanebreak bench --only round-trip`, for 100 B with no switch, in three runs.
Processor time is both ends' together.

| Microseconds | Round trip P50 | P99 | Processor time for a call |
|---|---|---|---|
| bare polling UDP echo | 4.3, 4.5, 8.4 | 12, 12, 15 | 11, 11, 17 |
| polling, inline handler | 12, 12, 17 | 41, 28, 31 | 40, 42, 55 |
| blocking, back to back | 27, 28, 28 | 62, 64, 67 | 54, 55, 58 |
| Tokio at both ends, back to back | 24, 26, 23 | 64, 73, 62 | 50, 57, 46 |
| bare echo that sleeps, 1,000 calls a second | 72, 80, 73 | 175, 191, 158 | 107, 121, 117 |
| blocking, 1,000 calls a second | 69, 79, 64 | 152, 216, 181 | 195, 249, 226 |
| Tokio, 1,000 calls a second | 70, 72, 66 | 214, 222, 199 | 226, 274, 249 |

The aim for the last two is 1.3 times the bare echo. On a Zen 3 that is **missed**: they take 81 to 90 us, and [the bare echo 23 to 28](../decisions/the-hottest-host.md#one-call-at-a-time).

With every host asleep and one express thread each, a step took 394, 322 and 355 us alone.
Its P99 was 597, 617 and 684 us without the flood, and 1259, 1087 and 879 in it, at 9.3 Gbit/s. So **by default a step does notice the flood**, where 80 hosts' threads
[wake on the same cores](../decisions/sleeping-lanes.md).

## Against the baseline

[The baseline](baseline.md) is 748e6fc. It and 4830598, which has the release's library, were run in turn, with seeds 91 to 95, on a second, slower machine: 32 cores of an AMD EPYC (Zen 3) VM, where a bare echo takes 7 to 12 us.
Each ran in its own lab, so this compares the two as wholes. Much of the gain is the lab's, and comes with more cores for the step's caller.

| | Baseline | Now |
|---|---|---|
| `steps`: flood P99, us | 1487, 1675, 1253, 1398, 1797 | **1089, 710, 483, 515, 575** |
| `steps`: lone P50, us | 366, 383, 332, 342, 331 | 262, 257, 215, 230, 235 |
| `steps`: goodput, Gbit/s | 6.9, 6.6, 7.1, 7.4, 7.6 | 8.6, 9.1, 9.2, 9.2, 9.2 |
| `incast`: flood P99, us | 900, 1923, 474, 905, 607 | 174, 160, 136, 139, 148 |
| `incast`: goodput, Gbit/s | 8.0, 7.6, 7.5, 8.5, 8.1 | 9.2 in each |
| `starve`: calls that failed, of 27,000 | 11,900 to 15,200 | none |
| `starve`: longest stall, ms | 1650 to 1780 | **130, 354**, 69, 59, 60 |

The baseline's `incast` P99 is unsteady. In the series of ec65eee below it was 177 to 193 us, against 152 to 201, so do not count on a gain there.

What it cost:

- Three more cores for a host that runs steps, and two fewer in the lab's pool. The three scenarios used 6% more CPU.
- In `incast` and `steps` the fullest port holds 450 to 570 KB, where it held 330 to 510.
- The cipher is AEGIS-128L, which is [not FIPS-approved](../../docs/security.md).

The EPYC has no time to spare at 10 Gbit/s, and so often **misses** `starve`'s 100 ms.

**A busy hypervisor spoils all of this.** That was a calm series. These are the others of that day, of five pairs each:

| Against the baseline | Flood P99 of `steps`, us | The baseline's |
|---|---|---|
| ec65eee | **2103**, 947, 790, 678, 684 | 1568, 2014, 2070, 1458, 1686 |
| b0dd9d1 | 956, 629, 828, 869, 585 | 2234, 65,137, 2175, 1918, 2021 |
| b0dd9d1, ten minutes earlier | **73,000, 91,600**, 1006, 1582, 1557 | 808,000, 171,000, 3626, 2174, 3786 |
| bc48525 | 1738, 616, 529, 814, 666 | 2141, 1940, 1968, 1292, 1781 |
| 14db173 | **4478, 2135**, 539, 689, 512 | 1732, 1802, 1220, 1374, 1898 |
| 4f0d638 | 668, 490, 538, 842, 530 | 2776, 1407, 991, 1522, 1452 |
| 2fc0566 | **9572, 5675**, 1350, 668, 511 | 2688, 156,600, 2184, 3120, 1744 |

In the worst two, goodput fell to about 2 Gbit/s, and some 300 shards were refused. `starve`, which offers all that the link can carry, refused 5,200 to 23,500 calls in each run of that series, and stalled for up to 619 ms,
which breaks promise 5. In the two series above it, single runs refused 600 to 2,000, and `incast` once had a P99 of 3.4 ms. In the Xeon's bad minutes it has stalled for 100 to 560 ms too, and refused up to 13,710.
