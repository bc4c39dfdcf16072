# Three versions in turn

Every run behind [Performance](../../docs/performance.md) and the one-machine figures of [Scale](../../docs/scale.md). None was dropped or repeated.
There were three series, each on a fresh VM with 32 cores of an AMD EPYC that ran nothing else. The processor was of family 25, model 1, without AVX-512, under Linux 6.18.

A cell has one value for each run, in order. Times are in microseconds unless a heading says otherwise. *Steal* is the percentage of all cores' time that the hypervisor took. A failed call's time is *never*.

## The main job

The *first* version is 7613021. The *release* is 2e13d597, which is the library of 694d3396 under a later lab. The *last* is 753c6e32. For each seed from 1201 to 1203, and each experiment:

    unshare -Ur lanebreak figures NAME --quick --seed SEED --transports lanebreak --against RELEASE/lanebreak
    unshare -Ur lanebreak figures NAME --quick --seed SEED --transports tcp-dscp,tcp-careful --against FIRST/lanebreak

`default` also ran over `grpc`. Each version plays the same trace, in its own lab. These are the medians of the flood P99 in milliseconds, with Gbit/s in brackets:

| | First | Release | Last | `tcp-dscp` | `tcp-careful` |
|---|---|---|---|---|---|
| `default` | 3.96 (9.26) | 1.92 (8.95) | 1.28 (9.12) | 3.17 (9.31) | 2.76 (9.06) |
| `fifo` | 4.23 (9.21) | 1.89 (9.00) | 1.62 (9.11) | 8.19 (9.28) | 3.05 (8.83) |
| `push` | 3.81 (7.69) | 2.54 (8.67) | 3.37 (8.72) | 7.12 (8.65) | 3.96 (8.60) |
| `busy` | 20.25 (4.04) | 16.87 (5.86) | 16.49 (6.61) | 19.69 (7.13) | 10.19 (4.99) |

- In `default` and `fifo`, every run of the last version has a lower flood P99 and more goodput than every run of the release. Its flood P50 in `fifo` is 19% longer.
- **`push` is still worse than in the release**, and one run had a P99 of 10.2 ms with no steal. That outlier was not traced. Three runs on other seeds, further down, had none.
- `busy` has the release's tail, at 13% more goodput. Careful TCP's tail is shorter. Only the first version failed calls.
- The aims for the flood P99 over `tcp-careful`'s were 0.4, 0.4, 0.6 and 1. **All four are missed**, at 0.47, 0.53, 0.85 and 1.62.
- The aim for the flood P99 over `tcp-dscp`'s quiet P99 was 0.9. `default` meets it, at 0.89, by much less than the runs' spread. `fifo` misses it, at 1.08.

| Experiment | Transport | Lone P50 | Quiet P50 | Quiet P99 | Flood P50 | Flood P99 | Issuing lag P99 | Gbit/s | CPU a step | Failed | Steal |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `default` | last | 419, 432, 481 | 482, 488, 519 | 1254, 1155, 1180 | 579, 641, 610 | 1178, 1307, 1283 | 221, 219, 224 | 9.09, 9.15, 9.12 | 1492, 1505, 1604 | 0, 0, 0 | 0.01, 0.01, 0.01 |
| `default` | release | 476, 479, 515 | 564, 522, 536 | 1597, 1412, 1436 | 596, 593, 594 | 1737, 2202, 1918 | 403, 422, 423 | 8.78, 9.00, 8.95 | 1446, 1415, 1434 | 0, 0, 0 | 0.01, 0, 0.01 |
| `default` | first | 583, 582, 687 | 713, 716, 778 | 1858, 1919, 2236 | 870, 935, 1122 | 3575, 3964, 4629 | 116, 116, 388 | 9.26, 9.26, 9.20 | 2815, 2817, 2938 | 0, 0, 0 | 0.01, 0.01, 0.04 |
| `default` | tcp-dscp | 492, 509, 473 | 508, 509, 505 | 1434, 1624, 1046 | 849, 813, 832 | 3171, 3266, 2703 | 489, 459, 573 | 9.24, 9.31, 9.31 | 1355, 1322, 1392 | 0, 0, 0 | 0.01, 0.01, 0.01 |
| `default` | tcp-careful | 447, 464, 548 | 475, 514, 553 | 2365, 1268, 2053 | 625, 682, 697 | 2323, 3911, 2756 | 261, 317, 303 | 9.08, 9.06, 8.93 | 1321, 1324, 1420 | 0, 0, 0 | 0, 0.01, 0.01 |
| `default` | grpc | 1446, 1632, 1689 | 2038, 2908, 4236 | 8985, 10726, 92087 | 851044, 391850, 1262087 | 1139450, 571319, 1692811 | 1994, 1873, 2452 | 8.11, 8.61, 7.46 | 5565, 6074, 6437 | 0, 0, 0 | 0.01, 0.01, 0.07 |
| `fifo` | last | 454, 437, 561 | 441, 446, 566 | 1129, 1224, 1388 | 759, 709, 857 | 1616, 1572, 1675 | 219, 207, 289 | 9.15, 9.11, 9.05 | 1382, 1447, 1656 | 0, 0, 0 | 0.01, 0.02, 0.04 |
| `fifo` | release | 625, 724, 639 | 536, 556, 634 | 1925, 1726, 1935 | 640, 634, 811 | 1795, 1891, 1991 | 397, 409, 481 | 9.01, 9.00, 8.86 | 1396, 1467, 1682 | 0, 0, 0 | 0, 0.01, 0.02 |
| `fifo` | first | 631, 556, 855 | 715, 748, 816 | 2295, 2294, 2498 | 995, 1000, 1104 | 4232, 4192, 4522 | 121, 114, 173 | 9.24, 9.19, 9.21 | 2824, 2809, 3014 | 0, 0, 0 | 0.01, 0.02, 0.12 |
| `fifo` | tcp-dscp | 457, 517, 605 | 515, 483, 616 | 1499, 1376, 1748 | 1563, 1583, 1715 | 5297, 8194, 15839 | 486, 516, 592 | 9.28, 9.30, 9.28 | 1314, 1288, 1530 | 0, 0, 0 | 0.01, 0.01, 0.04 |
| `fifo` | tcp-careful | 492, 480, 564 | 495, 523, 580 | 1510, 1461, 2738 | 858, 863, 906 | 3048, 3256, 2806 | 251, 278, 336 | 9.03, 8.83, 8.54 | 1369, 1349, 1518 | 0, 0, 0 | 0.01, 0.01, 0.02 |
| `push` | last | 414, 459, 589 | 499, 531, 557 | 1382, 1497, 1343 | 1070, 1017, 1258 | 10207, 2402, 3372 | 446, 466, 621 | 8.65, 8.75, 8.72 | 1482, 1522, 1671 | 0, 0, 0 | 0.01, 0.02, 0.25 |
| `push` | release | 534, 471, 686 | 554, 584, 657 | 1494, 1669, 1599 | 848, 921, 1207 | 2014, 2535, 3170 | 422, 479, 536 | 8.65, 8.82, 8.67 | 1413, 1483, 1738 | 0, 0, 0 | 0.01, 0.02, 0.46 |
| `push` | first | 557, 605, 708 | 694, 781, 867 | 2343, 2153, 1987 | 818, 913, 942 | 9073, 3812, 3540 | 117, 152, 123 | 7.45, 7.69, 7.72 | 2809, 2850, 2995 | 0, 0, 0 | 0.01, 0.03, 0.02 |
| `push` | tcp-dscp | 568, 527, 550 | 514, 503, 545 | 1474, 1606, 1776 | 2166, 2211, 2397 | 5757, 7125, 19441 | 474, 577, 615 | 8.10, 8.70, 8.65 | 1368, 1373, 1490 | 0, 0, 0 | 0.01, 0.02, 0.11 |
| `push` | tcp-careful | 465, 503, 648 | 507, 496, 626 | 1510, 1300, 1629 | 1126, 1123, 1314 | 3584, 3964, 4356 | 493, 471, 633 | 8.63, 8.60, 8.41 | 1336, 1348, 1542 | 0, 0, 0 | 0.01, 0.01, 0.06 |
| `busy` | last | 534, 600, 546 | 1657, 1935, 2463 | 12444, 11851, 12833 | 2583, 3523, 4212 | 11403, 20438, 16486 | 3464, 4151, 4283 | 6.86, 6.60, 6.61 | 1270, 1446, 1444 | 0, 0, 0 | 0.03, 0.36, 0.53 |
| `busy` | release | 422, 423, 419 | 1783, 2242, 2095 | 10266, 12303, 13010 | 2962, 4270, 3919 | 14027, 17168, 16868 | 4711, 1006, 2831 | 6.12, 5.86, 5.61 | 1526, 1630, 1657 | 0, 0, 0 | 0.05, 0.21, 0.37 |
| `busy` | first | 2890, 3290, 2636 | 6411, 6731, 5824 | 16656, 13930, 12992 | 7165, 8071, 7372 | 18257, 20254, 31828 | 4371, 3650, 3283 | 4.04, 4.45, 3.95 | 1682, 1698, 1805 | 19, 12, 37 | 0.02, 0.44, 0.14 |
| `busy` | tcp-dscp | 505, 455, 634 | 1232, 2134, 2522 | 9095, 8728, 8884 | 2943, 3852, 3451 | 10491, 20635, 19692 | 3638, 3742, 3819 | 7.13, 7.20, 7.05 | 1267, 1469, 1565 | 0, 0, 0 | 0.01, 0.40, 0.42 |
| `busy` | tcp-careful | 538, 694, 530 | 1764, 2163, 1907 | 11031, 9663, 11026 | 2788, 2609, 2909 | 10189, 10498, 9608 | 2617, 2103, 2849 | 4.99, 4.85, 4.99 | 1272, 1319, 1424 | 0, 0, 0 | 0.02, 0.57, 0.23 |

## Congestion control

At 36c066e0, `unshare -Ur lanebreak figures NAME --quick --runs 3 --seed 1211`. The rows `pullers-25*` were not run.

| Experiment | Transport | Failed | Gbit/s | The neighbours' | Dropped, % | Slowest call, ms | Steal |
|---|---|---|---|---|---|---|---|
| `neighbour` | lanebreak | 0, 0, 0 | 5.17, 5.14, 5.23 | 4.16, 4.20, 4.12 | 6.56, 7.22, 7.24 | 1243, 1250, 1224 | 0.01, 0.01, 0.01 |
| `neighbour` | tcp-dscp | 0, 0, 0 | 6.69, 6.81, 6.73 | 2.68, 2.52, 2.63 | 5.91, 5.54, 5.81 | 974, 944, 989 | 0.01, 0.01, 0.01 |
| `neighbour-fifo` | lanebreak | 0, 0, 0 | 5.16, 5.27, 5.13 | 4.12, 4.07, 4.20 | 6.78, 7.82, 7.37 | 1248, 1215, 1261 | 0.40, 0, 0.02 |
| `neighbour-fifo` | tcp-dscp | 0, 0, 0 | 6.91, 7.11, 6.46 | 2.45, 2.24, 2.91 | 5.67, 5.60, 5.87 | 950, 945, 1006 | 0.01, 0.01, 0.01 |

| Experiment | Transport | Failed | Dropped, % | Flood P50 | Flood P99 | Gbit/s | Slowest call, ms | Steal |
|---|---|---|---|---|---|---|---|---|
| `pullers-2` | lanebreak | 0, 0, 0 | 0, 0.05, 0 | 1091, 1116, 1163 | 2398, 2310, 2471 | 1.81, 1.82, 1.83 | 853, 842, 844 | 0.02, 0.02, 0.02 |
| `pullers-2` | tcp-dscp | 0, 0, 0 | 4.23, 4.15, 4.06 | 4661, 4771, 4848 | 23617, 23046, 24467 | 1.84, 1.83, 1.83 | 836, 839, 842 | 0.01, 0.02, 0.02 |
| `pullers-2-known` | lanebreak | 0, 0, 0 | 0.14, 0.21, 0.29 | 1164, 1270, 1295 | 3723, 3925, 3829 | 1.83, 1.83, 1.83 | 842, 839, 840 | 0.05, 0.02, 0.01 |
| `pullers-2-known` | tcp-dscp | 0, 0, 0 | 4.12, 4.02, 4.06 | 4711, 4695, 4665 | 22870, 20704, 19428 | 1.84, 1.84, 1.84 | 840, 835, 838 | 0, 0.01, 0.01 |
| `pullers-2-apart` | lanebreak | 0, 0, 0 | 3.95, 3.28, 3.51 | 4321, 4327, 4381 | 5344, 4923, 15748 | 1.81, 1.83, 1.83 | 854, 843, 839 | 0.15, 0.02, 0.03 |
| `pullers-2-apart` | tcp-dscp | 0, 0, 0 | 3.98, 4.21, 4.02 | 4828, 4717, 4812 | 23604, 17573, 22117 | 1.83, 1.84, 1.83 | 841, 838, 844 | 0.01, 0.02, 0.02 |
| `pullers-10` | lanebreak | 0, 0, 0 | 0.00, 0.07, 0.06 | 877, 936, 879 | 1805, 2333, 2181 | 9.19, 9.14, 9.13 | 836, 846, 843 | 0.18, 0.60, 0.09 |
| `pullers-10` | tcp-dscp | 0, 0, 0 | 3.50, 3.51, 3.26 | 1933, 1943, 1958 | 11502, 12405, 12468 | 9.13, 9.14, 9.10 | 848, 847, 853 | 0.03, 0.03, 0.02 |
| `pullers-10-known` | lanebreak | 0, 0, 0 | 0.10, 0.21, 0.08 | 929, 1009, 1195 | 1697, 2803, 3061 | 9.21, 9.12, 9.00 | 836, 845, 855 | 0.15, 0.81, 1.86 |
| `pullers-10-known` | tcp-dscp | 0, 0, 0 | 3.49, 3.40, 1.64 | 1851, 2124, 6090 | 14813, 17558, 35276 | 9.13, 9.03, 7.72 | 846, 869, 1028 | 0.02, 0.24, 3.78 |
| `pullers-10-apart` | lanebreak | 0, 0, 0 | 3.69, 5.45, 2.26 | 2404, 3406, 1489 | 13224, 28148, 3795 | 8.20, 7.32, 9.09 | 941, 1082, 855 | 4.85, 7.83, 0.23 |
| `pullers-10-apart` | tcp-dscp | 0, 0, 0 | 2.22, 3.27, 3.38 | 2727, 2139, 2009 | 19288, 11448, 18354 | 8.53, 9.03, 9.14 | 904, 863, 846 | 1.67, 0.38, 0.02 |

| Experiment | Transport | Failed | Dropped, % | Gbit/s | Median call, ms | Slowest call, ms | Steal |
|---|---|---|---|---|---|---|---|
| `busy-shards` | lanebreak | 0, 0, 0 | 2.13, 1.28, 1.87 | 5.58, 6.07, 5.91 | 703, 622, 645 | 1246, 1162, 1209 | 4.18, 0.68, 0.38 |
| `busy-shards` | tcp-dscp | 0, 0, 0 | 2.48, 2.41, 2.65 | 7.15, 7.28, 7.38 | 518, 525, 519 | 914, 897, 888 | 0.47, 0.16, 0.05 |
| `starve-plain` | lanebreak | 0, 0, 0 | 0.18, 0.32, 0.12 | 8.95, 8.93, 8.95 | 148, 130, 127 | 645, 643, 621 | 0.03, 0.04, 0.01 |
| `starve-plain` | tcp-dscp | 0, 0, 0 | 4.26, 4.28, 4.19 | 9.33, 9.33, 9.31 | 42.9, 26.4, 34.8 | 842, 823, 816 | 0.01, 0.01, 0.02 |
| `starve-tuned` | lanebreak | 0, 16759, 13723 | 0, 0.18, 0.21 | 7.33, 2.22, 2.88 | 391, never, never | 911, never, never | 0.41, 4.42, 4.43 |
| `starve-tuned` | tcp-dscp | 0, 1, 0 | 3.06, 1.18, 1.18 | 9.21, 7.17, 7.95 | 40.5, 394, 281 | 1344, never, 1075 | 0.73, 8.38, 6.83 |

| Experiment | Transport | Failed | Dropped, % | Flood P99 | Gbit/s | Median long call, ms | Slowest, ms | Steal |
|---|---|---|---|---|---|---|---|---|
| `pages-3` | lanebreak | 0, 0, 0 | 0.18, 0.15, 0.17 | 3106, 2576, 2682 | 2.62, 2.61, 2.62 | 49.3, 55.9, 44.3 | 627, 627, 608 | 0.02, 0.02, 0.09 |
| `pages-3` | tcp-dscp | 0, 0, 0 | 2.66, 2.76, 2.76 | 4005, 6144, 8076 | 2.78, 2.78, 2.77 | 25.6, 22.6, 21.3 | 590, 777, 886 | 0.01, 0.02, 0.02 |
| `pages-10` | lanebreak | 0, 0, 0 | 0.30, 0.53, 0.23 | 4758, 5674, 5786 | 8.09, 7.78, 8.10 | 43.5, 173, 19.0 | 741, 799, 604 | 0.30, 1.00, 0.13 |
| `pages-10` | tcp-dscp | 0, 0, 0 | 0.32, 0.30, 0.18 | 113548, 114342, 56965 | 8.00, 8.26, 8.26 | 4.46, 15.6, 4.08 | 207, 201, 183 | 0.87, 0.08, 0.12 |
| `quota` | lanebreak | 33300, 32302, 27573 | 0, 0, 0 | never, never, never | 0.08, 0.08, 0.09 | 205, 1002, 1051 | never, never, never | 0.01, 0.02, 0.00 |
| `quota` | tcp-dscp | 0, 0, 0 | 0, 0, 0 | 100807, 176742, 91785 | 0.93, 1.21, 2.20 | 3.81, 3.47, 3.68 | 152, 199, 103 | 0.01, 0.01, 0.01 |

| Experiment | Transport | Failed | Back in, s | Packets a call | Issuing lag P99 | Steal |
|---|---|---|---|---|---|---|
| `relapse` | lanebreak | 0, 0, 0 | never, 0.80, 0.90 | 2.25, 2.23, 2.25 | 478, 661, 1055 | 0.64, 0.97, 1.59 |
| `relapse` | tcp-dscp | 6133, 4924, 8295 | never, never, 4.60 | 3.59, 3.55, 3.58 | 307, 311, 655 | 0.45, 0.35, 1.91 |

Service is back once the P99 has stayed within twice its earlier value for half a second. So a run can be *never* back although no call failed.

| Experiment | Transport | Failed | Back in, s | To whole steps, % | Packets a call | Issuing lag P99 | Steal |
|---|---|---|---|---|---|---|---|
| `thrice` | lanebreak | 432825, 412204, 429598 | 0.70, 0, 2.20 | 89.5, 90.4, 91.9 | 1.23, 1.29, 1.12 | 994, 240, 2541 | 1.80, 0.04, 8.08 |
| `thrice` | tcp-dscp | 134948, 130237, 142449 | 0.60, 0.70, never | 49.1, 56.1, 45.6 | 1.74, 1.61, 1.52 | 184, 252, 897 | 0.04, 0.29, 3.88 |

The main job at faster ports follows. Its last four rows were an early look at `push` and `busy`, with seeds 881 to 883, on which `push` [had had its outliers](the-mended-core-beside-the-first-release.md).

| Experiment | Transport | Lone P50 | Quiet P50 | Quiet P99 | Flood P50 | Flood P99 | Issuing lag P99 | Gbit/s | CPU a step | Failed | Steal |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `fifo-25` | lanebreak | 727, 647, 576 | 613, 732, 590 | 1608, 6143, 1951 | 915, 938, 861 | 4442, 6760, 2266 | 399, 470, 348 | 20.3, 21.3, 20.6 | 1745, 1880, 1673 | 0, 0, 0 | 0.40, 0.38, 0.14 |
| `fifo-25` | tcp-dscp | 661, 665, 692 | 572, 647, 597 | 2961, 2594, 2272 | 1934, 2126, 1665 | 16774, 21410, 13629 | 1079, 780, 1174 | 22.0, 22.1, 22.6 | 1450, 1522, 1494 | 0, 0, 0 | 0.10, 0.06, 0.02 |
| `fifo-25` | tcp-careful | 658, 696, 569 | 676, 559, 514 | 2017, 1411, 1615 | 812, 681, 627 | 3852, 3948, 4629 | 443, 321, 261 | 18.2, 19.1, 20.3 | 1574, 1516, 1315 | 0, 0, 0 | 0.06, 0.03, 0 |
| `fifo-40` | lanebreak | 476, 391, 415 | 536, 530, 503 | 1710, 1235, 2206 | 608, 691, 645 | 3060, 2746, 1898 | 283, 294, 303 | 32.1, 31.6, 31.3 | 1539, 1599, 1533 | 0, 0, 0 | 0.01, 0.03, 0.07 |
| `fifo-40` | tcp-dscp | 469, 548, 509 | 517, 549, 520 | 1890, 1680, 2794 | 2303, 2898, 2814 | 23179, 27843, 37282 | 1264, 1495, 797 | 34.9, 34.7, 34.4 | 1345, 1365, 1340 | 0, 0, 0 | 0.01, 0.04, 0.02 |
| `fifo-40` | tcp-careful | 434, 522, 551 | 469, 581, 538 | 1559, 1737, 2380 | 560, 590, 571 | 3349, 3867, 3574 | 267, 353, 292 | 24.9, 23.7, 25.1 | 1255, 1453, 1380 | 0, 0, 0 | 0.01, 0.01, 0.01 |
| `push` | lanebreak | 433, 425, 422 | 449, 482, 532 | 1109, 1455, 1612 | 969, 1041, 1103 | 2357, 2620, 2669 | 490, 378, 452 | 8.77, 8.76, 8.60 | 1425, 1458, 1608 | 0, 0, 0 | 0.03, 0.03, 0.07 |
| `push` | tcp-careful | 548, 567, 530 | 591, 543, 527 | 2062, 1718, 1583 | 1152, 1148, 1160 | 3980, 4126, 3655 | 526, 436, 477 | 8.38, 8.54, 8.59 | 1453, 1408, 1394 | 0, 0, 0 | 0.01, 0.01, 0.01 |
| `busy` | lanebreak | 541, 573, 540 | 1575, 1816, 1763 | 9871, 10155, 10058 | 3075, 5201, 4067 | 20871, 28629, 14709 | 4286, 4087, 4257 | 6.52, 6.56, 6.82 | 1262, 1424, 1420 | 0, 0, 0 | 0.34, 0.57, 0.82 |
| `busy` | tcp-careful | 485, 603, 574 | 2326, 1634, 1913 | 12755, 10950, 10596 | 2783, 3096, 2991 | 11121, 10314, 20286 | 3397, 2970, 5215 | 5.05, 5.04, 4.93 | 1331, 1247, 1256 | 0, 0, 0 | 0.71, 0.17, 1.54 |

## The mesh

This section and those after it are of 58ee7656, unless they name another commit. Their steal is the mean over a whole command.

`unshare -Ur lanebreak mesh crowded busy hot --runs 3 --milliseconds 2500`, with 0.14% of steal:

| Experiment | Transport | Calls a second | Failed | Late | Step P50 | P99 | CPU a call | Packets a call | Cores of the busiest host |
|---|---|---|---|---|---|---|---|---|---|
| `crowded` | lanebreak | 20573, 19886, 20318 | 0, 0, 0 | 0, 0, 0 | 702, 948, 720 | 2398, 3117, 3030 | 74.9, 92.1, 77.0 | 2.18, 2.18, 2.17 | 0.03, 0.03, 0.03 |
| `crowded` | tcp | 19531, 20064, 20150 | 0, 0, 0 | 0, 0, 0 | 532, 593, 548 | 1814, 1959, 1763 | 61.0, 64.7, 60.0 | 3.19, 3.18, 3.18 | 0.02, 0.02, 0.02 |
| `busy` | lanebreak | 585043, 587894, 585230 | 0, 0, 0 | 0, 0, 0 | 575, 612, 587 | 1521, 1800, 1452 | 23.5, 24.0, 23.7 | 1.26, 1.26, 1.26 | 1.08, 1.10, 1.09 |
| `busy` | tcp | 583718, 587736, 584640 | 0, 0, 0 | 0, 0, 0 | 389, 397, 381 | 919, 1003, 848 | 20.7, 20.8, 20.7 | 1.52, 1.51, 1.52 | 0.95, 0.96, 0.96 |
| `hot` | lanebreak | 994673, 999234, 1003176 | 2, 0, 0 | 0, 0, 0 | 1065, 936, 822 | 686139, 67189, 13388 | 22.6, 22.7, 22.6 | 1.17, 1.22, 1.23 | 9.60, 9.75, 9.73 |
| `hot` | tcp | 997198, 997773, 1001879 | 0, 0, 0 | 0, 0, 0 | 405, 388, 376 | 2530, 1702, 1898 | 17.5, 17.6, 17.4 | 1.33, 1.34, 1.35 | 8.40, 8.50, 8.41 |

`hot` is worse than [it was earlier](figures-from-the-guides.md#the-mesh) on another VM, where its P50 was 1.8 times TCP's and is now 2.4 times. The cause was not sought.

The same with `busy --transport lanebreak-polling,tcp-polling,tcp`. **Steal was 5.5%**, and sleeping TCP's P50 was 1.7 times what it was above, so these runs say little.

| Experiment | Transport | Calls a second | Failed | Late | Step P50 | P99 | CPU a call | Packets a call | Cores of the busiest host |
|---|---|---|---|---|---|---|---|---|---|
| `busy` | lanebreak-polling | 587909, 581688, 580608 | 0, 0, 0 | 0, 0, 0 | 1083, 1061, 784 | 8036, 6716, 3528 | 32.6, 33.4, 33.6 | 1.23, 1.23, 1.24 | 1.51, 1.51, 1.52 |
| `busy` | tcp-polling | 584741, 587218, 590976 | 0, 0, 0 | 0, 0, 0 | 907, 555, 454 | 4680, 3514, 3820 | 32.2, 32.5, 32.6 | 1.47, 1.50, 1.51 | 1.46, 1.49, 1.50 |
| `busy` | tcp | 587347, 584971, 583128 | 0, 0, 0 | 0, 0, 0 | 655, 507, 696 | 2686, 1715, 3200 | 22.0, 21.7, 21.9 | 1.48, 1.50, 1.47 | 1.00, 0.99, 0.99 |

The same with `limit --rate 160000`, with no steal. Each row is one search, and its values are the rates in the order tried. Lanebreak carried 226,274 calls a second, and TCP 160,000.

| Experiment | Transport | Calls a second | Failed | Late | Step P50, ms | CPU a call |
|---|---|---|---|---|---|---|
| `limit` | lanebreak | 160147, 319493, 225350, 269270, 246336 | 0, 237719, 0, 50453, 169964 | 0, 49776, 0, 7401, 32057 | 49, 1431, 273, 888, 1277 | 23.5, 11.1, 16.3, 13.4, 14.6 |
| `limit` | tcp | 160579, 320736, 223464, 190925, 174106 | 0, 251542, 8102, 5600, 4081 | 0, 753461, 148628, 126169, 61875 | 404, 2868, 1637, 1642, 1409 | 22.4, 10.7, 16.0, 18.6, 20.6 |

## Bulk rates

`scripts/bench-bulk 4 4 1500 200`, three times. No run of this section had any steal.

| Calls | Gbit/s | Time a call | Over TLS | Over TCP | CPU-s a GB, sender | Receiver |
|---|---|---|---|---|---|---|
| 64 MB alone | 49.5, 30.6, 41.1 | 10844, 17532, 13049 | 5.49, 4.28, 4.71 | 3.10, 1.99, 1.10 | 0.49, 0.69, 0.54 | 0.45, 0.64, 0.54 |
| 16 MB, 16 at a time | 56.6, 37.9, 37.1 | 2372, 3546, 3620 | 1.85, 1.13, 1.04 | 0.94, 0.59, 0.61 | 0.46, 0.55, 0.64 | 0.46, 0.55, 0.64 |
| 256 KB, 64 at a time | 30.5, 34.7, 25.1 | 68.8, 60.4, 83.5 | 0.72, 0.93, 0.72 | 0.34, 0.50, 0.30 | 0.76, 0.74, 0.96 | 0.85, 0.79, 1.03 |
| 64 KB, 256 at a time | 25.0, 25.1, 20.6 | 20.9, 20.8, 25.5 | 0.58, 0.84, 0.68 | 0.37, 0.40, 0.35 | 0.95, 0.92, 1.22 | 1.04, 1.06, 1.29 |
| 16 KB, 256 at a time | 13.6, 9.7, 13.1 | 9.6, 13.5, 10.0 | 0.53, 0.45, 0.62 | 0.32, 0.26, 0.42 | 1.41, 2.01, 1.73 | 2.05, 2.89, 2.11 |
| 512 KB alone | 6.3, 6.2, 6.3 | 666, 675, 665 | 0.69, 1.36, 1.20 | 0.24, 0.32, 0.28 | 0.84, 0.86, 0.85 | 1.20, 1.22, 1.21 |
| 128 KB alone | 2.8, 2.3, 2.6 | 373, 456, 398 | 0.62, 0.65, 0.68 | 0.30, 0.28, 0.31 | 1.33, 1.71, 1.43 | 2.68, 3.21, 2.85 |
| 16 KB alone | 1.2, 1.2, 0.8 | 111, 110, 156 | 0.98, 1.15, 0.81 | 0.78, 0.82, 0.63 | 4.04, 4.33, 3.64 | 8.95, 9.07, 10.78 |
| 8 KB alone | 0.7, 0.5, 0.5 | 90, 131, 120 | 1.14, 0.95, 0.93 | 0.92, 0.77, 0.76 | 5.13, 7.47, 7.61 | 13.41, 19.64, 18.72 |

`scripts/bench-bulk 4 4 9000 200`, once:

| Calls | Gbit/s | Time a call | Over TLS | Over TCP | CPU-s a GB, sender | Receiver |
|---|---|---|---|---|---|---|
| 64 MB alone | 37.7 | 14253 | 6.80 | 1.75 | 0.60 | 0.54 |
| 16 MB, 16 at a time | 38.9 | 3454 | 1.32 | 0.43 | 0.57 | 0.57 |
| 256 KB, 64 at a time | 33.0 | 63.6 | 1.03 | 0.38 | 0.80 | 0.77 |
| 64 KB, 256 at a time | 21.3 | 24.7 | 0.69 | 0.30 | 1.11 | 1.24 |
| 16 KB, 256 at a time | 12.9 | 10.2 | 0.68 | 0.41 | 1.70 | 2.12 |
| 512 KB alone | 7.2 | 586 | 1.33 | 0.30 | 0.77 | 1.12 |
| 128 KB alone | 3.1 | 337 | 0.82 | 0.36 | 1.87 | 2.33 |
| 16 KB alone | 1.3 | 100 | 1.36 | 0.91 | 3.75 | 8.09 |
| 8 KB alone | 0.7 | 94 | 1.25 | 1.03 | 6.12 | 14.98 |

From five cores into three, `timeout 25 scripts/bench-bulk 5 3 1500 200`, once:

| Calls | Gbit/s | Time a call | Over TLS | Over TCP | CPU-s a GB, sender | Receiver |
|---|---|---|---|---|---|---|
| 64 MB alone | 34.9 | 15380 | 4.15 | 2.21 | 0.57 | 0.51 |
| 16 MB, 16 at a time | 33.1 | 4051 | 1.13 | 0.54 | 0.66 | 0.54 |
| 256 KB, 64 at a time | 28.8 | 72.8 | 1.10 | 0.35 | 0.80 | 0.70 |
| 64 KB, 256 at a time | 18.5 | 28.4 | 0.49 | 0.23 | 1.33 | 1.08 |
| 16 KB, 256 at a time | 8.7 | 15.0 | 0.42 | 0.20 | 3.05 | 2.43 |

Behind a policer of 5 Gbit/s a flow, `timeout 20 scripts/bench-bulk 4 4 1500 1000 5`, once:

| Calls | Gbit/s | Time a call | Over TLS | Over TCP | CPU-s a GB, sender | Receiver |
|---|---|---|---|---|---|---|
| 64 MB alone | 18.7 | 28704 | 3.92 | 3.91 | 1.19 | 1.20 |
| 16 MB, 16 at a time | 15.6 | 8614 | 0.82 | 0.82 | 0.96 | 1.15 |

## One server among 19,200 callers

`lanebreak bench --only fleet`, once, with 0.02% of steal. Each cell has the steady phase, the pause and the kill.

| Calls a second | Transport | Packets a call | P50 | P99, ms | Failed | Back in, ms | The server's CPU a steady call | Its memory, MB |
|---|---|---|---|---|---|---|---|---|
| 5,625 | lanebreak | 2.13, 4.02, 6.20 | 115, 137, 261 | 0.47, 976, 1110 | 0, 0, 0 | -, 76, 227 | 61.2 | 64 |
| 5,625 | tcp | | 219, 254, 451 | 0.46, 968, 809 | 0, 0, 1740 | -, 27, 217 | 40.2 | 27 |
| 56,250 | lanebreak | 2.02, 3.47, 3.46 | 125, 198, 275 | 1.71, 989, 1540 | 0, 0, 101 | -, 659, 801 | 25.8 | 67 |
| 56,250 | tcp | | 420, 509, 582 | 3.11, 989, 1087 | 0, 0, 9931 | -, 154, 1248 | 20.9 | 27 |

## Checkpoints

`scripts/bench-checkpoints --steps`, with 0.64% of steal. One copy took 4.25 s. 24 hosts took 6.70, 7.21 and 7.20 s, which is 1.58, 1.70 and 1.70 times as long, and the source sent 1.30, 1.31 and 1.32 copies.
[Earlier code](figures-from-the-guides.md#checkpoints) took 1.45 times as long, on another VM. The likely cause is the narrower margin for jitter, which [cost checkpoints on separate machines too](what-51-machines-showed.md). That was not checked here.
Steps among those hosts had a P50 of 586 us and a P99 of 1,107 when quiet, and 2,957 and 6,491 during a pull. None failed.
