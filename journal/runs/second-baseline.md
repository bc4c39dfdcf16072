# The second baseline

The library at 01d9221, as a user gets it: plain hosts, on the kernel rack unless said. It was run by the lab at 7613021, which has the same library and
a quicker TCP. The machine is a Zen 3 VM with 32 cores that ran nothing else. Figures are medians, with the range of the runs. Steal was under 1% in
every run but those of `relapse`.

    lanebreak figures default --runs 5
    lanebreak figures busy push --runs 3 --quick
    lanebreak figures NAME --runs 3        # each of the others

*By hand* is what was measured with a bridge, HTB and a harness outside the lab, and what the second version was designed from.

## Steps

Microseconds, from a step's issue.

| | Lone P50 | Quiet P50 | Quiet P99 | Flood P99 | Gbit/s | CPU a step | Calls failed |
|---|---|---|---|---|---|---|---|
| `default`: Lanebreak | 619 | 713 | 2,240 (1,956 to 2,569) | 4,181 (4,137 to 4,559) | 9.25 | 2,874 | 0 |
| `tcp-dscp` | 500 | 517 | 1,523 (1,436 to 1,542) | 3,163 (2,416 to 3,379) | 9.30 | 1,377 | 0 |
| `tcp-careful` | 493 | 520 | 1,575 (1,385 to 1,847) | 2,656 (2,466 to 3,244) | 9.14 | 1,361 | 0 |
| `fifo`: Lanebreak | 562 | 686 | 2,363 (1,960 to 2,403) | 4,281 (3,792 to 4,420) | 9.25 | 2,840 | 0 |
| `tcp-dscp` | 507 | 512 | 1,554 (1,524 to 1,751) | 7,423 (5,345 to 7,510) | 9.28 | 1,348 | 0 |
| `tcp-careful` | 484 | 495 | 1,372 (1,291 to 1,477) | 2,770 (2,339 to 2,844) | 9.19 | 1,321 | 0 |
| `busy`: Lanebreak | 3,468 | 6,439 | 13,933 (13,806 to 21,253) | 14,350 (11,722 to 21,503) | 3.96 | 1,695 | 63 |
| `tcp-dscp` | 526 | 2,478 | 9,679 (8,587 to 9,984) | 10,983 (10,437 to 46,127) | 7.02 | 1,210 | 0 |
| `tcp-careful` | 532 | 1,759 | 9,489 (9,082 to 10,093) | 9,832 (9,577 to 10,587) | 4.91 | 1,226 | 4 |
| `push`: Lanebreak | 608 | 708 | 1,979 (1,869 to 2,538) | 4,179 (3,681 to 14,888) | 7.96 | 2,809 | 0 |
| `tcp-dscp` | 474 | 492 | 1,392 (1,301 to 1,465) | 6,020 (5,346 to 7,056) | 8.47 | 1,320 | 0 |
| `tcp-careful` | 471 | 522 | 1,620 (1,384 to 1,633) | 3,517 (3,383 to 4,671) | 8.61 | 1,323 | 0 |

The lab issued 1% of calls at least 0.1 to 0.5 ms late, and on busy cores 2.6 to 4 ms, which every `busy` run warns of. That time is not in these figures.

| Lanebreak's | By hand | Here |
|---|---|---|
| **Flood P99 over `tcp-dscp`'s quiet P99** | 2.1 to 3.4 | **2.75** (2.68 to 3.02) |
| The same with no priorities | 2.4 to 3.0 | 2.76 (2.44 to 2.81) |
| Flood P99 over `tcp-careful`'s | 1.1 to 1.8 | 1.57 (1.41 to 1.68) |
| The same when the caller pushes | 1.9 | 1.19 (0.89 to 4.40) |
| Lone median over TCP's | 1.2 to 1.7 | 1.24 (1.09 to 1.33) |
| Quiet P99 over TCP's | 1.6 to 2.9 | 1.47 (1.28 to 1.69) |
| CPU a step over TCP's | 1.6 to 2.2 | 2.09 (1.99 to 2.16) |
| Busy: quiet median over TCP's | 2 | 2.60 (2.36 to 3.15) |
| Busy: quiet P99 over TCP's | 1.4 | 1.44 (1.40 to 2.47) |
| Busy: flood P99 over its own quiet P99 | 1.2 to 4.7 | 1.03 (0.84 to 1.04) |
| Busy: goodput over TCP's | 0.5 | 0.57 (0.54 to 0.58) |

## Shards, long calls and the relapse

| | Lanebreak by hand | Lanebreak here | `tcp-dscp` here |
|---|---|---|---|
| `cold` | up to 18 of 250 refused | 0 of 750 fail; 9.30 Gbit/s | 0; 9.33 |
| `small-sockets` | some fail | 0 of 750; 9.23 Gbit/s | 0; 9.26 |
| `busy-shards` | up to 12% fail; 3.9 Gbit/s | 0 of 750; 4.05 Gbit/s | 0; 7.20 |
| `neighbour` | 16 to 56% fail; 2 to 2.9 Gbit/s | 393 of 750; 2.17 Gbit/s, and the streams 7.21 | 0; 6.76, and the streams 2.60 |
| `neighbour-fifo` | the same | 275 of 750; 2.56 Gbit/s, and the streams 6.82 | 0; 6.83, and the streams 2.52 |
| `jitter` (process rack) | all fail | 15 of 15 | 0; median 444 ms, slowest 1,156 |
| `busy-call` | 42% fail, between VMs | 0 of 15; median 178 ms | 0; median 102 ms |
| `relapse` (process rack) | 38% fail; 9.5 packets a call | 59% fail; never back; 7.5 packets a call | 1.5% fail; never back; 3.6 packets a call |

## Where this lab finds otherwise

- **`tcp-dscp` is far better in the flood than it was by hand**: 3.2 ms, where it had 6 on a Xeon and 109 on a Zen 3. So Lanebreak's flood P99 is behind *both*
  TCPs when there are priorities, and ahead of `tcp-dscp` only without them, or when the caller pushes.
- **Four rows do not show the needless errors that they are there for.** `cold`, `small-sockets`, `busy-shards` and `busy-call` had none here, though `busy-shards`
  lost 2 of 250 in one run on a Xeon. So a later library that has none on these rows has shown little, and must be judged by goodput and the slowest call. `busy`, `jitter`
  and the neighbours do fail. The two hosts of `busy-call` have many more cores than the VMs had.
- **TCP does not come back from `relapse` either.** The switches' limit is set for two packets a call and reached at 3.3, and TCP sends 3.6.
- **The `relapse` runs are poor.** The hypervisor took 4 to 22% of the cores, and Lanebreak broke a promise in two of its three; their reports were not kept, so which
  one is not known. One run on a Xeon with no steal broke none, and agrees otherwise: 49% failed, at 8.7 packets a call, and 0.9% of TCP's, and neither came back.
