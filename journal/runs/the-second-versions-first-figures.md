# The second version's first figures

Taken when both lanes had just been rebuilt. [Performance](../../docs/performance.md) has the release's.

What a user gets with no settings, beside TCP. Hosts are real processes that run the README's program, with keys on, at MTU 1500. The switch is
the kernel's bridge and HTB at 10 Gbit/s ([the lab](../../docs/lab.md)), on a VM with 32 cores of an AMD Zen 3 that ran nothing else. TCP encrypts nothing, and
[the peers](../../lab/peers/README.md) says how it was tuned. *Before* is [the second baseline](second-baseline.md), the library before both lanes were rebuilt.

## The main job

    lanebreak figures default fifo push --quick --runs 8

A step is 36 calls to 12 servers. The flood is 50 shards of 16 MB, which the step's caller pulls from those servers at once. Measured at 3059118, in turn with TCP and
with the old library. Figures are medians in microseconds, from a step's issue, of eight runs in the first group and of four in the others. No call failed.

| | Lone P50 | Quiet P50 | Quiet P99 | Flood P50 | Flood P99 (range) | Gbit/s | CPU a step |
|---|---|---|---|---|---|---|---|
| **Lanebreak** | 448 | 470 | 1,751 | 589 | **1,720** (1,368 to 2,129) | 9.07 | 1,540 |
| before | 594 | 729 | 2,212 | 951 | 4,146 (3,767 to 4,493) | 9.23 | 2,862 |
| `tcp-dscp` | 520 | 533 | 1,594 | 854 | 3,062 (2,313 to 4,106) | 9.30 | 1,414 |
| `tcp-careful` | 490 | 502 | 1,432 | 684 | 2,833 (2,171 to 3,700) | 9.02 | 1,358 |
| *No priority queues* | | | | | | | |
| Lanebreak | 449 | 489 | 1,690 | 650 | **1,850** (1,463 to 1,958) | 9.06 | 1,580 |
| `tcp-dscp` | 504 | 498 | 1,537 | 1,567 | 4,902 (4,420 to 6,890) | 9.28 | 1,346 |
| `tcp-careful` | 499 | 490 | 1,502 | 854 | 2,644 (2,116 to 3,544) | 9.00 | 1,321 |
| *The caller pushes the shards* | | | | | | | |
| Lanebreak | 420 | 471 | 1,877 | 712 | **2,050** (1,692 to 2,774) | 8.80 | 1,514 |
| `tcp-dscp` | 500 | 518 | 1,502 | 2,108 | 5,619 (5,389 to 7,242) | 8.43 | 1,351 |
| `tcp-careful` | 490 | 508 | 1,336 | 1,097 | 3,598 (3,278 to 4,750) | 8.62 | 1,356 |

Three more runs, of 64c233d, had a flood P99 of 1,395, 1,699 and 1,709, against the old library's 5,287, 3,273 and 3,962.
The step's P99 no longer notices the flood, for 2% of the goodput. The lab issued 1% of steps about 0.5 ms late, and the old library's 0.1 to 0.2 ms late. That time is in none of these figures.

| Lanebreak's | Before | Now | Aim | |
|---|---|---|---|---|
| **Flood P99 over `tcp-dscp`'s quiet P99** | 2.92 | **1.08** | 1.25 | met |
| The same with no priority queues | 2.76 | 1.20 | 1.75 | met |
| Flood P99 over `tcp-careful`'s | 1.57 | 0.61 | 0.75 | met |
| The same when the caller pushes | 1.19 | 0.57 | 1 | met |
| Goodput over `tcp-dscp`'s | 0.99 | 0.975 | 0.97 | met |
| Lone median; quiet P99 | 1.23; 1.56 | 0.86; 1.10 | 1.1 | met, the second barely |
| CPU a step | 2.08 | 1.09 | 1 | **missed** |

## On busy cores

`busy` is the main job with every core taken by a loop. Three runs at 0b64ffe, with no failed call, where the old library had 63.

| | Lanebreak | `tcp-dscp` | Ratio | Aim | |
|---|---|---|---|---|---|
| Quiet P50, ms | 3.5, 2.8, 3.5 | 2.0, 1.5, 2.3 | 1.8 | 0.6 | **missed** |
| Quiet P99, ms | 25.6, 10.4, 12.6 | 10.3, 9.4, 10.3 | 1.2 | 1 | **missed** |
| Flood P99, ms | 14.8, 22.4, 15.2 | 11.8, 12.0, 12.3 | 1.2 of its own quiet P99 | 1.5 | met |
| Gbit/s | 6.5, 6.5, 6.4 | 7.4, 7.5, 7.7 | 0.86 | 0.8 | met |

## Shards on a bad day

One run of each [experiment](../../docs/lab.md#comparing-transports) at 0b64ffe: 250 shards, or five calls. **None failed.**

| | Before | Now | `tcp-dscp` |
|---|---|---|---|
| `cold`, Gbit/s | 9.30 | 9.22 | 9.32 |
| `small-sockets` | 9.23 | 9.22 | 9.34 |
| `busy-shards` | 4.05 | 5.41 | 7.07 |
| `neighbour`, and the streams beside it | 2.17 and 7.21; **52% failed** | 5.65 and 3.64 | 6.67 and 2.68 |
| `neighbour-fifo` | 2.56 and 6.82; **37% failed** | 5.77 and 3.54 | not run |
| `jitter`: median and slowest call, ms | **all failed** | 299 and 709 | 440 and 585 |
| `busy-call` | 178 | 159 and 227 | 106 and 168 |

## Where it is still worse

- **Between separate VMs, a careful TCP user is quicker in the flood**: a P99 of 9.6 ms against our 62, at the same goodput. Plain TCP had 162. See [the runs](the-second-version-on-separate-machines.md).
- **An overloaded receiver that does not know its link's rate** finishes 54 to 72% of what would fit, where the aim is 85%. With the rate stated it finishes over 90%.
- **One host cannot issue and serve 450,000 calls a second** on 8 cores. It keeps up to about 300,000: see [the hottest host](../decisions/the-hottest-host.md).
- A blocking call of 100 B, back to back on loopback, takes 27 us where it took 9, since a waiter no longer spins for long.
- In the simulator, some rows lost ground: `shuffle` carries 59% of its links where it had 80%, `rack-loss` 81% where it had 89%, and the P99 of `barrier` doubled.
  [The review of the tests](tests-that-changed-in-the-second-version.md) lists them.

Hosts with `--hosts tuned`, 25 Gbit/s, gRPC and QUIC have not been measured again. [The first version's figures](the-first-versions-figures.md) have them.
