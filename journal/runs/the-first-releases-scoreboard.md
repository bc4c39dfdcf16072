# The first release on the scoreboard

The baseline for the third version's controllers. The protocol and the library are those of 694d3396. Commit 2e13d597 has them with the scoreboard and this lab, so build that to repeat a run or to pass `--against`.
[The guide](../../docs/testing.md#judging-congestion-control) explains the columns and the rows.

## On real processes

`lanebreak figures control --quick --runs 3`, on a VM of 32 EPYC cores that ran nothing else. Failures are sums, and the rest medians. **Bold** misses its must.
The hypervisor took up to 18% of the cores' time in some runs of `starve-tuned`, `relapse` and `thrice`, and at most 4.2% in all others that were looked at. TCP is `tcp-dscp`.

| Experiment | Dropped, % | TCP | Step P99, ms | TCP | Gbit/s | TCP |
|---|---|---|---|---|---|---|
| `pullers-2` | **29.7** | 4.1 | **99** | 23 | 1.83 | 1.82 |
| `pullers-2-known` | **29.4** | 4.0 | **123** | 22 | 1.83 | 1.81 |
| `pullers-2-apart` | **30.4** | 4.0 | **142** | 23 | | |
| `pullers-10` | **4.4** | 3.0 | **5.8** | 12.1 | 9.20 | 9.02 |
| `pullers-10-known` | **3.6** | 2.8 | **5.9** | 13.2 | 9.13 | 8.97 |
| `pullers-10-apart` | **3.5** | 2.1 | 4.7 | 13.1 | | |
| `pullers-25` | 0.30 | 0.56 | 1.9 | 19.6 | 22.6 | 21.7 |
| `pullers-25-known` | **0.93** | 0.39 | 2.6 | 16.7 | 22.2 | 21.8 |
| `pullers-25-apart` | 0.22 | 0.35 | 2.6 | 15.7 | | |

| Experiment | Failed | TCP | Other figures, with TCP's in brackets |
|---|---|---|---|
| `default` | 0 | 0 | step P99 **2.4 ms** (4.0); 8.75 Gbit/s (9.24) |
| `fifo` | 0 | 0 | step P99 2.9 ms (7.7); 8.86 Gbit/s (9.20) |
| `neighbour` | **14** of 300 | 0 | **3.27 Gbit/s** (6.52), and 5.88 for the neighbours (2.79) |
| `neighbour-fifo` | 0 | 0 | 5.35 Gbit/s (6.85), and 3.96 for the neighbours (2.48) |
| `busy-shards` | 0 | 0 | **5.11 Gbit/s** (6.59) |
| `starve-plain` | 0 | 0 | |
| `starve-tuned` | **47,910** | 12,247 | All of TCP's failures were in one run, with 14% stolen |
| `pages-3` | 0 | 0 | |
| `pages-10` | **271,428** | 0 | |
| `quota` | **100,782** | 0 | |
| `relapse` | | | back in 0.9 s (never) |
| `thrice` | | | back at once (in 1.0 s); 95% to whole steps (46%) |

At 2 Gbit/s the median step often takes 60 to 80 ms, though the port holds only 4 ms.

## Simulated

`lanebreak scoreboard --held-out`. Times and rates are geometric means over a family's loads.

| Ordinary | Loads | Failing | Errors | Bystanders | Shed | Unknown | Stalls | Drops | Gbit/s | Step P99, ms |
|---|---|---|---|---|---|---|---|---|---|---|
| fitting | 118 | 5 | 19,490 | 0 | 0 | 5 | 10 | 2,606 | 0.0194 | 119.1 |
| outages | 54 | 0 | 0 | 0 | 5,193 | 5,193 | 1 | 182 | 0.00941 | 104.3 |
| meshes | 36 | 0 | 0 | 0 | 0 | 0 | 25 | 225,198 | 0.105 | 817.2 |
| late-callers | 60 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0.0462 | 14.42 |
| port-overloads | 58 | 33 | 0 | 38,558 | 966,149 | 87,111 | 43 | 541,197 | 0.0332 | 222.4 |
| uplink-overloads | 21 | 17 | 0 | 20,609 | 829,442 | 5,977 | 19 | 341,387 | 0.0865 | 697.4 |
| recovery | 45 | 6 | 7,643 | 0 | 3,185,839 | 5,133 | 20 | 1,291,391 | 0.046 | 96.66 |
| crowds | 172 | 2 | 216 | 0 | 0 | 3 | 0 | 555,051 | 2.67 | 11.61 |
| pages | 45 | 0 | 0 | 0 | 0 | 0 | 0 | 20,786 | 1.69 | 4.341 |
| steady | 30 | 0 | 0 | 0 | 0 | 0 | 0 | 21,288 | 2.37 | 3.506 |
| tcp-neighbours | 90 | 5 | 624 | 0 | 0 | 3 | 0 | 291,461 | 0.851 | 11.24 |
| shared-ports | 60 | 0 | 0 | 0 | 0 | 0 | 0 | 462,043 | 4.45 | 7.474 |
| shared-uplinks | 45 | 0 | 0 | 0 | 0 | 0 | 0 | 164,589 | 1.68 | 3.581 |
| late-threads | 75 | 0 | 0 | 0 | 0 | 0 | 0 | 46,424 | 1.96 | 11.72 |
| long-overloads | 15 | 0 | 0 | 0 | 5,330 | 0 | 0 | 6,627 | 1.27 | 2.455 |
| scenarios | 34 | 0 | 0 | 0 | 253 | 218 | 0 | 103,116 | 8.16 | 2.396 |
| generated | 45 | 0 | 0 | 0 | 0 | 0 | 0 | 43,905 | 2.17 | 7.239 |
| hardships | 73 | 0 | 0 | 0 | 0 | 0 | 0 | 88,617 | 1.02 | 21.83 |
| all | 1,076 | 68 | 27,973 | 59,167 | 4,992,206 | 103,643 | 118 | 4,205,868 | 0.436 | 22.46 |

| Rare | Loads | Failing | Errors | Bystanders | Shed | Unknown | Stalls | Drops | Gbit/s | Step P99, ms |
|---|---|---|---|---|---|---|---|---|---|---|
| fitting | 32 | 8 | 20,606 | 0 | 0 | 951 | 19 | 1,867 | 0.015 | 526.6 |
| outages | 6 | 0 | 0 | 0 | 231 | 231 | 0 | 250 | 0.00148 | 126.7 |
| port-overloads | 17 | 17 | 0 | 45,310 | 533,371 | 2,430 | 15 | 72,594 | 0.0158 | 1774 |
| uplink-overloads | 9 | 4 | 0 | 3,307 | 509,220 | 3,630 | 9 | 104,614 | 0.0168 | 312.1 |
| recovery | 3 | 0 | 0 | 0 | 0 | 0 | 3 | 1,812 | 0.08 | 1049 |
| crowds | 38 | 0 | 0 | 0 | 0 | 0 | 1 | 12,209 | 0.094 | 18.35 |
| hardships | 2 | 0 | 0 | 0 | 0 | 0 | 0 | 711 | 0.304 | 33.16 |
| all | 107 | 29 | 20,606 | 48,617 | 1,042,822 | 7,242 | 47 | 194,057 | 0.0285 | 165.8 |

No load broke Whole, Ends or Once.
