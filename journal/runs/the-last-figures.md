# The last figures

These are of cf1759b, whose library is the release's, unless said. The lab ran on one VM with 32 cores of a Xeon, whose own tail changes by half from hour to hour. No run is left out.
No AMD machine was measured after [the earlier candidate](the-releases-figures.md).

## Against the baselines

The second baseline is *old* in the first table [below](#the-labs-tables): the flood P99 is 0.72 of its, with 1.09 times the goodput and 0.42 of the processor time.

The [first baseline](baseline.md) has only polling hosts and the process rack, under its own lab. So `lanebreak lab steps` ran there in turn with `--hosts tuned --warm` here, on seeds 9101 to 9103. The labs differ, so part of any change is theirs.

| | Flood P99, us | Gbit/s |
|---|---|---|
| 748e6fc | 1,967, 718, 703 | 8.63, 8.99, 8.75 |
| Now | 545, 452, 448 | **7.28, 7.15, 7.38** |

That loss of goodput was not traced. Polling threads are never late, so they get [the least queue](../decisions/a-cushion-for-late-threads.md), which is too little for the process rack.

## On separate machines

VMs at MTU 1500, with round trips of a few milliseconds and no priority queues. One had four cores and the others one each. Their network is a tunnel that uses their own cores, and its speed wanders. TCP was BBR.
Each run is `lanebreak host`, judged by `lanebreak merge`. None had a wrong byte or a second execution. Times are in milliseconds.

**Steps under a pull, on 51.** The larger VM runs 100 steps a second, each of 36 calls of 100 to 2,000 B to unevenly chosen servers. Four times it pulls 2 MB from each of the 50 others, and the flood is the first 0.4 s of that.
So a flood P99 is the second worst of about 160 steps. Three seeds. No call failed.

| | Quiet P50 | Quiet P99 | Flood P50 | Flood P99 | Gbit/s |
|---|---|---|---|---|---|
| Lanebreak | 3.5, 3.5, 3.4 | 9.0, 10.6, 9.6 | 5.6, 6.1, 5.7 | **25, 115, 21** | 1.95, 1.99, 2.18 |
| `tcp-dscp` | 3.3, 3.2, 3.1 | 692, 9.3, 9.3 | 46, 43, 49 | 891, 88, 79 | 1.42, 2.19, 1.84 |
| `tcp-careful` | 3.1, 3.2, 3.2 | 10.2, 9.4, 205 | 3.4, 3.3, 3.3 | 7.7, 8.6, 10.3 | 0.76, 0.79, 0.79 |
| *A busy loop on every core* | | | | | |
| Lanebreak | 5.2, 5.2, 5.0 | 29, 36, 32 | 10.1, 9.3, 11.2 | **37, 37, 42** | 0.99, 0.84, 0.91 |
| `tcp-dscp` | 5.7, 5.3, 5.6 | 38, 372, 32 | 89, 94, 107 | 161, 224, 191 | 1.56, 1.62, 1.40 |

On other VMs, ce16084 had flood P99s of 17, 15 and 23 at 1.6 to 1.8 Gbit/s, against TCP's 89, 128 and 80 at the same rate. On busy cores it had 31, 30 and 32 at 0.8, against 234, 150 and 174 at 1.0 to 1.6.

**Everyone to everyone, on 200.** Steps of 12 calls of 100 B between random hosts, at full rate from the start, for five seconds. One run each.

| Calls a second a host | Lanebreak P50 | P99 | Failed | `tcp-dscp` P50 | P99 | Failed |
|---|---|---|---|---|---|---|
| 900, cold | 2.4 | 64 | 0 | 2.9 | 65 | 0 |
| 900, a third stopped for 0.8 s | 3.0 | 828 | 0 | 3.5 | 1,002 | 0 |
| 1,000 | 2.6 | 32 | 0 | 2.9 | 119 | 0 |
| 1,500 | 3.5 | 1,842 | **4,619** | 19 | 367 | 0 |
| 2,000 | 17 | 1,056 | **7** | 90 | 769 | 0 |

- After the stop, the P90 of steps was as before within 0.4 s, and TCP's within 0.8. A call cost 2.32 packets, against 2.26 at 1,000 with no fault.
- **Every failure at 1,500 was a call to one VM.** Its backlog grew to 1.3 s in two seconds, and from then on calls to it ended "not executed" after 1.84 s, though its own calls were answered in under 0.9.
  We infer that its callers' sessions lapsed, and that their handshakes starved: those leave only when no frame waits. It had no failure at 2,000, so it was slow for that while only. This is the next thing to mend.
- At 2,000, **24 calls ended after 2 s**, by up to 53 ms.
- Lanebreak's run at 1,000 was made last. At the first try its start had passed before the hosts were launched, and no call was made.
- On other VMs, ce16084 failed 7,298, 0 and 42 calls at 1,000, 1,500 and 2,000, the first all at one slow VM. TCP failed 231 at 1,500, at the same VM, and none at 2,000, where our slowest call took 2,360 ms and its own 2,022.

**A restart of all, in turn**, at 600 calls a second a host, with kills 100 ms apart. Whole, Ends and Once were kept. It was again a harsh trial: a host takes seconds to read the trace, so about a seventh were down at once,
and the last three were not back before the end. Of the 2,362,236 calls whose callers lived, 43,147 ended unknown and 32,980 not executed. [The audit's](audit-of-the-last-fixes.md) rolling restart had no needless error.

## The long checks

| Check | Result |
|---|---|
| A million new swarm seeds, with overflow checks: 250,000 each from 310000000, 10020000000, 20020000000 and 30020000000 | None broke Whole, Ends or Once. **16 had a needless error.** Fourteen bear the mark of [a suspect behind a cut path](../decisions/many-paths.md#a-suspect-that-returns-behind-a-cut-path). The others, 10020164747 and 10020173235, fail at bc0cccc too, and were not traced |
| `lanebreak survey --seeds 1200000..1205000` | No error, and one stall of 500 ms. The survey in the lab was not run again |
| The model check, with its largest world | No counterexample |
| The 59 planted bugs | All caught |
| The three fuzzers, five minutes each | Nothing found |
| The black box, `--seconds 10 --seed 901`, all twelve layers | One rule broke: **in `tuned-overload` two floods of three finished 10 of 15 and 8 of 13**, under the 85% that is asked |
| `scripts/check-release` | Every step passes, but the advisories were not checked: their database could not be reached |

## The lab's tables

    unshare -Ur lanebreak figures default --quick --runs 7 --seed 9101 --transports lanebreak,tcp-dscp,tcp-careful --against BASELINE_2

The rest are like it, with the same first seed. In `relapse` two calls failed, and service was slow to come back. A quarter of an hour later, on seeds 9111 to 9113 and without TUN ports, none failed and it was back in 0.7 s, as it was for 8141584 beside it.

**default**: steps of 36 calls to 12 servers, while the caller pulls 50 x 16 MB from them (`--rack kernel`; median of 7 runs, first round only).

|  | lanebreak | tcp-dscp | tcp-careful | old | new over old |
|---|---|---|---|---|---|
| lone P50, us | 461 (441 to 672) | 473 (436 to 560) | 466 (417 to 560) | 705 (625 to 740) | 0.65 (0.60 to 0.98) |
| quiet P50, us | 472 (424 to 581) | 460 (380 to 550) | 436 (361 to 533) | 646 (583 to 711) | 0.73 (0.63 to 0.88) |
| quiet P99, us | 1078 (846 to 1373) | 878 (634 to 1123) | 863 (685 to 1013) | 1397 (1060 to 2561) | 0.77 (0.38 to 1.02) |
| flood P50, us | 613 (539 to 724) | 887 (645 to 1046) | 579 (485 to 628) | 843 (725 to 1072) | 0.73 (0.63 to 0.84) |
| flood P99, us | 1426 (1185 to 2007) | 5980 (4227 to 9278) | 1454 (1188 to 1880) | 1976 (1663 to 32425) | 0.72 (0.05 to 0.86) |
| issuing lag P99, us | 165 (146 to 236) | 231 (178 to 325) | 153 (113 to 180) | 138 (111 to 161) | 1.19 (1.09 to 1.59) |
| goodput, Gbit/s | 9.02 (8.66 to 9.16) | 9.02 (8.76 to 9.10) | 8.12 (7.70 to 9.14) | 8.25 (7.03 to 8.40) | 1.09 (1.08 to 1.23) |
| CPU a step, us | 1331 (1190 to 1464) | 1417 (1266 to 1548) | 1347 (1236 to 1527) | 3147 (3017 to 3377) | 0.42 (0.37 to 0.46) |
| failed | 0 of 953260 | 0 of 953260 | 0 of 953260 | 0 of 953260 |  |
| steal, % | 0.01 (0 to 0.01) | 0.01 (0.01 to 0.02) | 0.01 (0.01 to 0.02) | 0.01 (0.01 to 0.01) |  |

|  | lanebreak | old |
|---|---|---|
| flood P99 over tcp-dscp's quiet P99 | 1.62 (1.37 to 1.87) | 2.25 (2.03 to 35.6) |
| flood P99 over tcp-careful's | 0.98 (0.83 to 1.14) | 1.36 (1.13 to 21.4) |
| flood P99 over its own quiet P99 | 1.32 (1.03 to 1.64) | 1.41 (1.05 to 29.0) |
| lone P50 over tcp-dscp's | 0.97 (0.84 to 1.22) | 1.49 (1.25 to 1.61) |
| quiet P50 over tcp-dscp's | 1.03 (0.80 to 1.20) | 1.41 (1.21 to 1.59) |
| quiet P99 over tcp-dscp's | 1.23 (0.88 to 1.70) | 1.59 (1.23 to 2.33) |
| CPU a step over tcp-dscp's | 0.94 (0.79 to 1.03) | 2.22 (2.10 to 2.49) |
| goodput over tcp-dscp's | 1.00 (0.96 to 1.02) | 0.91 (0.79 to 0.94) |

Runs that carry a warning about the machine: lanebreak 1, tcp-careful 1, old 1.

**fifo**: `default`, with no priority queues (`--rack kernel --no-priorities`; median of 7 runs, first round only).

|  | lanebreak | tcp-dscp | tcp-careful |
|---|---|---|---|
| lone P50, us | 655 (461 to 746) | 502 (430 to 539) | 528 (447 to 634) |
| quiet P50, us | 523 (433 to 569) | 475 (454 to 527) | 492 (426 to 561) |
| quiet P99, us | 1058 (912 to 1555) | 938 (895 to 1031) | 902 (820 to 1052) |
| flood P50, us | 684 (656 to 795) | 1598 (1417 to 1926) | 722 (630 to 796) |
| flood P99, us | 1561 (1493 to 1919) | 9284 (7062 to 15372) | 1669 (1433 to 1916) |
| issuing lag P99, us | 184 (152 to 240) | 239 (150 to 708) | 159 (137 to 190) |
| goodput, Gbit/s | 8.85 (8.44 to 9.14) | 8.93 (8.80 to 9.17) | 8.13 (7.46 to 8.49) |
| CPU a step, us | 1358 (1240 to 1580) | 1468 (1362 to 1582) | 1412 (1303 to 1662) |
| failed | 0 of 953260 | 0 of 953260 | 0 of 953260 |
| steal, % | 0.01 (0.01 to 0.02) | 0.02 (0.01 to 0.02) | 0.01 (0.01 to 0.02) |

|  | lanebreak |
|---|---|
| flood P99 over tcp-dscp's quiet P99 | 1.66 (1.60 to 1.86) |
| flood P99 over tcp-careful's | 0.94 (0.82 to 1.15) |
| flood P99 over its own quiet P99 | 1.48 (1.21 to 1.73) |
| lone P50 over tcp-dscp's | 1.31 (0.86 to 1.49) |
| quiet P50 over tcp-dscp's | 1.10 (0.95 to 1.12) |
| quiet P99 over tcp-dscp's | 1.13 (1.00 to 1.51) |
| CPU a step over tcp-dscp's | 0.93 (0.89 to 1.02) |
| goodput over tcp-dscp's | 0.99 (0.95 to 1.02) |

**push**: `default`, but the caller pushes the shards, through a NIC with one queue (`--rack kernel`; median of 7 runs, first round only).

|  | lanebreak | tcp-dscp | tcp-careful |
|---|---|---|---|
| lone P50, us | 525 (384 to 645) | 499 (460 to 571) | 591 (460 to 682) |
| quiet P50, us | 502 (413 to 604) | 486 (409 to 589) | 583 (393 to 625) |
| quiet P99, us | 1173 (889 to 1305) | 1044 (758 to 9017) | 1114 (621 to 1519) |
| flood P50, us | 858 (728 to 1131) | 3606 (1635 to 6352) | 942 (834 to 947) |
| flood P99, us | 2921 (2100 to 3652) | 19606 (5730 to 60900) | 2736 (1757 to 2858) |
| issuing lag P99, us | 346 (245 to 474) | 247 (162 to 611) | 176 (160 to 207) |
| goodput, Gbit/s | 8.76 (8.69 to 8.80) | 7.63 (7.52 to 8.00) | 8.02 (7.82 to 8.13) |
| CPU a step, us | 1413 (1191 to 1726) | 1576 (1323 to 1739) | 1590 (1274 to 1780) |
| failed | 0 of 953260 | 0 of 953260 | 0 of 953260 |
| steal, % | 0.01 (0.01 to 0.02) | 0.02 (0.01 to 0.02) | 0.01 (0.01 to 0.02) |

|  | lanebreak |
|---|---|
| flood P99 over tcp-dscp's quiet P99 | 2.80 (0.41 to 3.67) |
| flood P99 over tcp-careful's | 1.07 (0.74 to 1.87) |
| flood P99 over its own quiet P99 | 2.49 (1.79 to 2.91) |
| lone P50 over tcp-dscp's | 1.05 (0.81 to 1.31) |
| quiet P50 over tcp-dscp's | 1.03 (0.83 to 1.33) |
| quiet P99 over tcp-dscp's | 1.12 (0.14 to 1.34) |
| CPU a step over tcp-dscp's | 0.90 (0.82 to 1.10) |
| goodput over tcp-dscp's | 1.15 (1.10 to 1.16) |

Runs that carry a warning about the machine: lanebreak 1, tcp-dscp 1, tcp-careful 1.

**busy**: `default`, with a busy thread on every core of every host (`--rack kernel`; median of 7 runs, first round only).

|  | lanebreak | tcp-dscp | tcp-careful |
|---|---|---|---|
| lone P50, us | 404 (361 to 899) | 596 (496 to 657) | 543 (391 to 970) |
| quiet P50, us | 639 (489 to 2143) | 1485 (1126 to 2432) | 1455 (906 to 2443) |
| quiet P99, us | 8542 (7993 to 11796) | 8757 (8441 to 11382) | 9145 (8000 to 10597) |
| flood P50, us | 3027 (1919 to 3170) | 2456 (1895 to 3748) | 1821 (1394 to 2588) |
| flood P99, us | 15498 (13312 to 20744) | 10329 (9172 to 18992) | 9362 (8550 to 10673) |
| issuing lag P99, us | 3833 (3225 to 4162) | 3998 (3640 to 4839) | 4456 (3067 to 4995) |
| goodput, Gbit/s | 7.05 (6.17 to 7.52) | 7.08 (6.98 to 7.28) | 5.10 (3.98 to 5.45) |
| CPU a step, us | 1191 (937 to 1539) | 1042 (949 to 1221) | 1053 (861 to 1313) |
| failed | 0 of 953260 | 0 of 953260 | 29 of 953260 |
| steal, % | 0.01 (0 to 0.03) | 0.01 (0.01 to 0.04) | 0.01 (0.01 to 0.02) |

|  | lanebreak |
|---|---|
| flood P99 over tcp-dscp's quiet P99 | 1.77 (1.27 to 2.41) |
| flood P99 over tcp-careful's | 1.66 (1.33 to 2.34) |
| flood P99 over its own quiet P99 | 1.81 (1.13 to 2.52) |
| lone P50 over tcp-dscp's | 0.68 (0.68 to 1.40) |
| quiet P50 over tcp-dscp's | 0.43 (0.26 to 1.15) |
| quiet P99 over tcp-dscp's | 0.98 (0.75 to 1.19) |
| CPU a step over tcp-dscp's | 1.14 (0.95 to 1.31) |
| goodput over tcp-dscp's | 1.00 (0.87 to 1.08) |

Runs that carry a warning about the machine: lanebreak 7, tcp-dscp 7, tcp-careful 7.

**default**: steps of 36 calls to 12 servers, while the caller pulls 50 x 16 MB from them (`--rack process --tun`; median of 5 runs, first round only).

|  | lanebreak | tcp-dscp |
|---|---|---|
| lone P50, us | 543 (513 to 588) | 502 (435 to 587) |
| quiet P50, us | 515 (501 to 664) | 535 (495 to 739) |
| quiet P99, us | 1254 (1055 to 1704) | 1131 (1041 to 2391) |
| flood P50, us | 640 (539 to 766) | 794 (739 to 1326) |
| flood P99, us | 1525 (1188 to 19582) | 4427 (3094 to 8949) |
| issuing lag P99, us | 126 (113 to 489) | 159 (119 to 179) |
| goodput, Gbit/s | 7.92 (7.09 to 8.23) | 8.02 (7.81 to 8.39) |
| CPU a step, us | 795 (710 to 1118) | 963 (793 to 1138) |
| failed | 0 of 677876 | 0 of 677876 |
| steal, % | 0.01 (0 to 0.02) | 0.01 (0.01 to 0.01) |

|  | lanebreak |
|---|---|
| flood P99 over tcp-dscp's quiet P99 | 1.35 (0.70 to 17.6) |
| flood P99 over its own quiet P99 | 1.22 (0.95 to 13.2) |
| lone P50 over tcp-dscp's | 1.08 (0.96 to 1.18) |
| quiet P50 over tcp-dscp's | 0.96 (0.83 to 1.17) |
| quiet P99 over tcp-dscp's | 1.11 (0.65 to 1.33) |
| CPU a step over tcp-dscp's | 0.83 (0.80 to 0.98) |
| goodput over tcp-dscp's | 0.99 (0.91 to 1.03) |

Runs that carry a warning about the machine: tcp-dscp 1.

**steps**: the scenario as it is (`--rack process --tun`; median of 5 runs, first round only).

|  | lanebreak | tcp-dscp |
|---|---|---|
| lone P50, us | 880 (707 to 922) | 629 (593 to 698) |
| quiet P50, us | 697 (577 to 818) | 629 (566 to 654) |
| quiet P99, us | 2192 (1685 to 6052) | 1272 (982 to 1694) |
| flood P50, us | 910 (753 to 1223) | 906 (824 to 1323) |
| flood P99, us | 2229 (1963 to 6598) | 24740 (8865 to 60903) |
| issuing lag P99, us | 180 (174 to 186) | 238 (175 to 269) |
| goodput, Gbit/s | 6.99 (6.64 to 7.67) | 7.74 (7.31 to 7.95) |
| CPU a step, us | 2613 (2261 to 2773) | 1817 (1713 to 1862) |
| failed | 0 of 677408 | 0 of 677408 |
| steal, % | 0.02 (0.01 to 0.03) | 0.02 (0.01 to 0.02) |

|  | lanebreak |
|---|---|
| flood P99 over tcp-dscp's quiet P99 | 1.75 (1.31 to 5.19) |
| flood P99 over its own quiet P99 | 1.02 (0.42 to 3.92) |
| lone P50 over tcp-dscp's | 1.40 (1.08 to 1.49) |
| quiet P50 over tcp-dscp's | 1.11 (0.97 to 1.42) |
| quiet P99 over tcp-dscp's | 1.72 (1.29 to 4.68) |
| CPU a step over tcp-dscp's | 1.44 (1.24 to 1.58) |
| goodput over tcp-dscp's | 0.90 (0.88 to 0.96) |

Runs that carry a warning about the machine: lanebreak 2.

**cold**: five pulls of 50 x 16 MB from 12 servers, with no session open and no memory touched beforehand (`--rack kernel`; median of 8 runs).

|  | lanebreak |
|---|---|
| failed | 0 of 2000 |
| goodput, Gbit/s | 9.00 (8.90 to 9.15) |
| median call, ms | 372 (365 to 384) |
| slowest call, ms | 728 (707 to 785) |
| steal, % | 0.00 (0.00 to 0.01) |

**small-sockets**: `cold`, with sockets of at most 212,992 bytes (`--rack kernel`; median of 8 runs).

|  | lanebreak |
|---|---|
| failed | 0 of 2000 |
| goodput, Gbit/s | 9.15 (9.03 to 9.25) |
| median call, ms | 366 (358 to 375) |
| slowest call, ms | 704 (694 to 732) |
| steal, % | 0.00 (0.00 to 0.01) |

**busy-shards**: `cold`, with a busy thread on every core of every host (`--rack kernel`; median of 8 runs).

|  | lanebreak |
|---|---|
| failed | 0 of 2000 |
| goodput, Gbit/s | 6.99 (6.67 to 7.19) |
| median call, ms | 511 (491 to 531) |
| slowest call, ms | 1007 (917 to 1042) |
| steal, % | 0.01 (0.01 to 0.02) |

**cold**: five pulls of 50 x 16 MB from 12 servers, with no session open and no memory touched beforehand (`--rack kernel`; one run).

|  | tcp-dscp |
|---|---|
| failed | 0 of 250 |
| goodput, Gbit/s | 9.33 |
| median call, ms | 425 |
| slowest call, ms | 689 |
| steal, % | 0.00 |

**busy-shards**: `cold`, with a busy thread on every core of every host (`--rack kernel`; one run).

|  | tcp-dscp |
|---|---|
| failed | 0 of 250 |
| goodput, Gbit/s | 7.02 |
| median call, ms | 553 |
| slowest call, ms | 936 |
| steal, % | 0.01 |

**neighbour**: `cold`, beside four CUBIC streams from four more hosts (`--rack kernel`; median of 3 runs).

|  | lanebreak | tcp-dscp |
|---|---|---|
| failed | 0 of 750 | 0 of 750 |
| goodput, Gbit/s | 5.49 (5.39 to 6.35) | 6.47 (6.20 to 6.90) |
| the neighbours' goodput, Gbit/s | 3.59 (2.96 to 3.69) | 2.34 (2.25 to 2.62) |
| slowest call, ms | 1179 (1067 to 1252) | 1038 (944 to 1093) |
| steal, % | 0.01 (0.01 to 0.01) | 0.00 (0.00 to 0.00) |

|  | lanebreak |
|---|---|
| goodput over tcp-dscp's | 0.85 (0.83 to 0.92) |
| slowest call over tcp-dscp's | 1.14 (1.08 to 1.21) |

Runs that carry a warning about the machine: lanebreak 1.

**neighbour-fifo**: `neighbour`, with no priority queues (`--rack kernel --no-priorities`; median of 3 runs).

|  | lanebreak | tcp-dscp |
|---|---|---|
| failed | 0 of 750 | 0 of 750 |
| goodput, Gbit/s | 5.41 (5.36 to 5.62) | 6.29 (6.07 to 6.45) |
| the neighbours' goodput, Gbit/s | 3.65 (3.53 to 3.71) | 2.59 (2.46 to 2.77) |
| slowest call, ms | 1228 (1201 to 1243) | 1080 (1043 to 1132) |
| steal, % | 0.01 (0.01 to 0.01) | 0.01 (0.00 to 0.01) |

|  | lanebreak |
|---|---|
| goodput over tcp-dscp's | 0.86 (0.85 to 0.89) |
| slowest call over tcp-dscp's | 1.14 (1.08 to 1.15) |

**jitter**: five calls of 4 MB, one at a time, with 0 to 20 ms of jitter (`--rack process --tun`; median of 3 runs).

|  | lanebreak | tcp-dscp |
|---|---|---|
| failed | 0 of 15 | 0 of 15 |
| goodput, Gbit/s | 0.12 (0.11 to 0.12) | 0.06 (0.05 to 0.06) |
| median call, ms | 263 (233 to 296) | 461 (455 to 488) |
| slowest call, ms | 331 (329 to 383) | 816 (717 to 1138) |
| steal, % | 0 (0 to 0.00) | 0 (0 to 0) |

|  | lanebreak |
|---|---|
| median call over tcp-dscp's | 0.57 (0.48 to 0.65) |
| slowest call over tcp-dscp's | 0.41 (0.34 to 0.46) |

**busy-call**: five calls of 64 MB, one at a time, with a busy thread on every core of both hosts (`--rack kernel`; median of 3 runs).

|  | lanebreak | tcp-dscp |
|---|---|---|
| failed | 0 of 15 | 0 of 15 |
| goodput, Gbit/s | 3.11 (2.37 to 3.14) | 1.72 (1.61 to 2.07) |
| median call, ms | 163 (160 to 215) | 351 (343 to 393) |
| slowest call, ms | 183 (180 to 280) | 365 (359 to 505) |
| steal, % | 0.01 (0.01 to 0.02) | 0.01 (0.00 to 0.01) |

|  | lanebreak |
|---|---|
| median call over tcp-dscp's | 0.46 (0.41 to 0.63) |
| slowest call over tcp-dscp's | 0.50 (0.36 to 0.77) |

**relapse**: 70,000 calls a second among 120 hosts, and one of three switches down for 0.4 s (`--rack process --warm --tun`; median of 3 runs).

|  | lanebreak | tcp-dscp |
|---|---|---|
| failed | 2 of 1577544 | 15699 of 1577544 |
| back in, s | 2.90 (1.20 to 4.70) | never (4.90 to never) |
| packets a call | 2.28 (2.24 to 2.33) | 3.48 (3.46 to 3.56) |
| issuing lag P99, us | 455 (346 to 504) | 264 (239 to 295) |
| steal, % | 0.02 (0.02 to 0.02) | 0.02 (0.02 to 0.02) |

|  | lanebreak |
|---|---|
| packets a call over tcp-dscp's | 0.65 (0.64 to 0.67) |

Runs that carry a warning about the machine: lanebreak 2.

## A calmer hour, at 8141584

That is before [the last change to the caller's window](../decisions/loss-amid-jitter.md). The first seed is 9001.

**default**: steps of 36 calls to 12 servers, while the caller pulls 50 x 16 MB from them (`--rack kernel`; median of 7 runs, first round only).

|  | lanebreak | tcp-dscp | tcp-careful |
|---|---|---|---|
| lone P50, us | 432 (368 to 458) | 395 (292 to 465) | 383 (314 to 494) |
| quiet P50, us | 408 (323 to 464) | 381 (282 to 430) | 373 (309 to 482) |
| quiet P99, us | 827 (653 to 1109) | 744 (470 to 821) | 633 (504 to 846) |
| flood P50, us | 483 (428 to 551) | 618 (510 to 730) | 488 (405 to 522) |
| flood P99, us | 1058 (979 to 1222) | 9542 (3226 to 13794) | 1319 (1095 to 1477) |
| issuing lag P99, us | 118 (98.4 to 170) | 137 (106 to 169) | 111 (88.9 to 125) |
| goodput, Gbit/s | 9.19 (9.06 to 9.24) | 9.10 (9.00 to 9.22) | 9.09 (7.81 to 9.23) |
| CPU a step, us | 1112 (873 to 1239) | 1229 (1028 to 1313) | 1239 (1095 to 1430) |
| failed | 0 of 943468 | 0 of 943468 | 0 of 943468 |
| steal, % | 0.01 (0.01 to 0.01) | 0.01 (0 to 0.01) | 0 (0 to 0.01) |

|  | lanebreak |
|---|---|
| flood P99 over tcp-dscp's quiet P99 | 1.42 (1.23 to 2.08) |
| flood P99 over tcp-careful's | 0.80 (0.71 to 1.10) |
| flood P99 over its own quiet P99 | 1.28 (1.10 to 1.57) |
| lone P50 over tcp-dscp's | 1.09 (0.93 to 1.26) |
| quiet P50 over tcp-dscp's | 1.07 (0.91 to 1.30) |
| quiet P99 over tcp-dscp's | 1.11 (0.84 to 1.80) |
| CPU a step over tcp-dscp's | 0.90 (0.79 to 1.12) |
| goodput over tcp-dscp's | 1.01 (0.98 to 1.02) |

**fifo**: `default`, with no priority queues (`--rack kernel --no-priorities`; median of 7 runs, first round only).

|  | lanebreak | tcp-dscp | tcp-careful |
|---|---|---|---|
| lone P50, us | 404 (353 to 478) | 398 (321 to 450) | 401 (333 to 448) |
| quiet P50, us | 408 (378 to 420) | 376 (334 to 458) | 383 (312 to 455) |
| quiet P99, us | 779 (724 to 957) | 688 (625 to 895) | 741 (621 to 988) |
| flood P50, us | 610 (551 to 647) | 1400 (1321 to 1526) | 691 (680 to 720) |
| flood P99, us | 1397 (1155 to 1534) | 6739 (4421 to 12834) | 1473 (1322 to 1674) |
| issuing lag P99, us | 120 (109 to 145) | 140 (115 to 219) | 125 (102 to 146) |
| goodput, Gbit/s | 9.16 (9.07 to 9.19) | 9.17 (9.00 to 9.25) | 8.74 (8.22 to 8.89) |
| CPU a step, us | 1104 (1025 to 1224) | 1263 (1133 to 1360) | 1224 (1079 to 1343) |
| failed | 0 of 943468 | 0 of 943468 | 0 of 943468 |
| steal, % | 0.01 (0 to 0.01) | 0.01 (0 to 0.02) | 0.01 (0 to 0.01) |

|  | lanebreak |
|---|---|
| flood P99 over tcp-dscp's quiet P99 | 2.03 (1.56 to 2.25) |
| flood P99 over tcp-careful's | 0.95 (0.72 to 1.04) |
| flood P99 over its own quiet P99 | 1.79 (1.26 to 2.12) |
| lone P50 over tcp-dscp's | 1.01 (0.89 to 1.23) |
| quiet P50 over tcp-dscp's | 1.09 (0.85 to 1.19) |
| quiet P99 over tcp-dscp's | 1.13 (0.83 to 1.39) |
| CPU a step over tcp-dscp's | 0.87 (0.81 to 1.00) |
| goodput over tcp-dscp's | 1.00 (0.99 to 1.02) |

**push**: `default`, but the caller pushes the shards, through a NIC with one queue (`--rack kernel`; median of 7 runs, first round only).

|  | lanebreak | tcp-dscp | tcp-careful |
|---|---|---|---|
| lone P50, us | 533 (374 to 855) | 561 (430 to 632) | 437 (385 to 652) |
| quiet P50, us | 544 (376 to 666) | 493 (437 to 617) | 471 (382 to 596) |
| quiet P99, us | 1379 (680 to 1470) | 986 (824 to 1229) | 825 (616 to 1057) |
| flood P50, us | 1001 (657 to 1354) | 3491 (2183 to 6148) | 974 (745 to 1027) |
| flood P99, us | 2573 (1554 to 5855) | 38757 (11867 to 114819) | 2610 (1584 to 2909) |
| issuing lag P99, us | 330 (174 to 608) | 191 (155 to 350) | 163 (105 to 203) |
| goodput, Gbit/s | 8.80 (8.60 to 8.83) | 7.78 (7.56 to 8.12) | 7.87 (7.69 to 8.46) |
| CPU a step, us | 1388 (1058 to 1796) | 1485 (1281 to 1758) | 1469 (1193 to 1709) |
| failed | 0 of 943468 | 0 of 943468 | 0 of 943468 |
| steal, % | 0.01 (0.01 to 0.01) | 0.02 (0.01 to 0.02) | 0.01 (0.01 to 0.02) |

|  | lanebreak |
|---|---|
| flood P99 over tcp-dscp's quiet P99 | 2.61 (1.58 to 5.06) |
| flood P99 over tcp-careful's | 0.99 (0.83 to 2.24) |
| flood P99 over its own quiet P99 | 1.87 (1.71 to 4.10) |
| lone P50 over tcp-dscp's | 0.95 (0.62 to 1.52) |
| quiet P50 over tcp-dscp's | 1.10 (0.86 to 1.34) |
| quiet P99 over tcp-dscp's | 1.40 (0.69 to 1.67) |
| CPU a step over tcp-dscp's | 0.93 (0.80 to 1.16) |
| goodput over tcp-dscp's | 1.13 (1.09 to 1.15) |

**busy**: `default`, with a busy thread on every core of every host (`--rack kernel`; median of 7 runs, first round only).

|  | lanebreak | tcp-dscp | tcp-careful |
|---|---|---|---|
| lone P50, us | 338 (322 to 699) | 444 (366 to 569) | 434 (366 to 811) |
| quiet P50, us | 459 (381 to 2128) | 931 (667 to 1188) | 1069 (877 to 1986) |
| quiet P99, us | 7872 (6350 to 10517) | 8801 (8054 to 9950) | 8497 (7688 to 11231) |
| flood P50, us | 2268 (1871 to 3158) | 2040 (1664 to 3433) | 1924 (1483 to 2472) |
| flood P99, us | 14126 (12919 to 14953) | 13412 (8538 to 19402) | 9215 (8345 to 9556) |
| issuing lag P99, us | 4033 (3837 to 5221) | 4232 (3598 to 5326) | 4000 (3148 to 4642) |
| goodput, Gbit/s | 6.98 (6.64 to 7.35) | 7.22 (7.05 to 7.40) | 5.34 (5.10 to 5.82) |
| CPU a step, us | 1007 (949 to 1566) | 897 (836 to 1057) | 947 (906 to 1042) |
| failed | 0 of 943468 | 0 of 943468 | 0 of 943468 |
| steal, % | 0.01 (0 to 0.01) | 0.01 (0 to 0.01) | 0.01 (0 to 0.01) |

|  | lanebreak |
|---|---|
| flood P99 over tcp-dscp's quiet P99 | 1.60 (1.42 to 1.75) |
| flood P99 over tcp-careful's | 1.53 (1.40 to 1.67) |
| flood P99 over its own quiet P99 | 1.79 (1.34 to 2.22) |
| lone P50 over tcp-dscp's | 0.76 (0.65 to 1.23) |
| quiet P50 over tcp-dscp's | 0.49 (0.34 to 2.29) |
| quiet P99 over tcp-dscp's | 0.89 (0.64 to 1.23) |
| CPU a step over tcp-dscp's | 1.12 (1.08 to 1.48) |
| goodput over tcp-dscp's | 0.97 (0.90 to 1.02) |

Runs that carry a warning about the machine: lanebreak 7, tcp-dscp 7, tcp-careful 7.
