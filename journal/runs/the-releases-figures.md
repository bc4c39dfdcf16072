# The release's figures

Every run behind [Performance](../../docs/performance.md). There were two series, each on a fresh VM with 32 cores of an AMD EPYC that ran nothing else. The second's was checked to be a Zen 3.
Each run was one command, with a new seed for each round:

    unshare -Ur lanebreak figures NAME --quick --runs 1 --seed SEED --transports A,B

| Series | Commit | Seeds |
|---|---|---|
| The first | f64bb53. *Before* is 7613021, the second baseline's library under a later lab, in turn with it | 8101 to 8107 |
| The second | 7d82c91 | 8201 to 8208 |

Between them, the bulk lane's last changes landed. After them came 95f0df7, which narrows when a congested caller skips a handshake, and was not measured.
The guide gives the second series wherever it has the experiment. No run was repeated or left out.

## What they show

| Ratio of medians, over `tcp-dscp`'s unless said | Aim | First | Second |
|---|---|---|---|
| Flood P99 over TCP's quiet P99; with no priorities | 1.25; 1.75 | 1.00; 1.03 | 0.89; 0.97 |
| Flood P99 over `tcp-careful`'s; when pushing | 0.75; 1 | 0.55; 0.55 | 0.51; 0.47 |
| Goodput; with no priorities | 0.97 | **0.959; 0.963** | **0.956; 0.952** |
| Lone median; quiet P99 | 1.1 | 1.04; 1.01 | 1.02; 0.87 |
| CPU a step | 1 | **1.06** | **1.01** |
| Busy: quiet median; quiet P99 | 0.6; 1 | **0.93; 1.20** | **0.76; 1.09** |
| Busy: flood P99 over our own quiet P99; goodput | 1.5; 0.8 | 1.42; 0.88 | **1.51**; 0.90 |

- **Sixteen shards failed**, in `busy-shards` on seed 8207, while the hypervisor took 22% of the cores' time. That run moved 3.51 Gbit/s, at which 50 shards need 1.8 s, so they barely fitted, if at all.
  TCP did not run beside it, and the calls' records were not kept, so we cannot say that the errors were needed. The aim of none in 2,000 is missed.
- **Steal began with seed 8207** and lasted, on and off, to the end. In those runs our flood P99 was 24, 104 and 159 ms. Steal was higher in each of our runs than in TCP's just after it
  (3.9% and 0.1, 7.2 and 1.6, 7.4 and 0.4, 7.6 and 6.9, 10.7 and 2.1). We do not know whether that is chance, or whether our way of using cores draws it.
- **Goodput has fallen**, from 0.975 of TCP's in [the first figures](the-second-versions-first-figures.md). The [new pacer](../decisions/ambient-delay.md) came between, but the cause was not isolated. With no steps beside it, `cold` has 0.98.
- **`steps` costs 1.6 times TCP's processor time**, where `steps-few` on the same rack costs 1.1. That was not looked into.
- In `fifo` the lone median is 1.14 times TCP's in both series, though that phase has no queue to tell it from `default`. So the 1.02 of `default` is within the noise of the aim.
- The lab warned about the machine in every `busy` run of both transports; in TCP's runs on the process rack with seeds 8102 and 8201, in the second of which one call failed; and on seed 8207 in our `default`, `fifo` and `push`, and TCP's `fifo`. No run was reported to break a promise.

## The second series: long messages

Gbit/s; the median and the slowest shard in ms; steal in percent. A run is 250 shards, and none failed unless said.

| Seed | `cold` | `small-sockets` | `busy-shards` |
|---|---|---|---|
| 8201 | 9.16; 372, 706; 0.01 | 9.13; 369, 712; 0.02 | 5.25; 717, 1282; 0.63 |
| 8202 | 9.17; 372, 700; 0.01 | 9.13; 373, 717; 0.01 | 5.26; 672, 1257; 1.47 |
| 8203 | 9.06; 376, 751; 0.00 | 9.14; 371, 715; 0.01 | 5.23; 661, 1250; 0.21 |
| 8204 | 9.11; 367, 730; 0.01 | 9.14; 371, 708; 0.01 | 5.13; 714, 1290; 1.38 |
| 8205 | 9.18; 367, 708; 0.01 | 9.17; 367, 706; 0.00 | 5.33; 654, 1215; 0.29 |
| 8206 | 9.16; 373, 711; 0.01 | 9.13; 377, 705; 0.01 | 5.22; 710, 1273; 0.59 |
| 8207 | 9.09; 375, 731; 0.01 | 9.13; 372, 710; 0.06 | 3.51; 1018, **16 failed**; 22.1 |
| 8208 | 8.42; 386, 984; 0.84 | 5.80; 613, 1259; 6.50 | 5.07; 718, 1374; 10.7 |
| 8208, `tcp-dscp` | 9.35; 421, 686; 0.00 | | 6.83; 596, 1028; 2.10 |

Our Gbit/s, the streams', and the slowest shard in ms. None failed.

| Seed | `neighbour` | `neighbour-fifo` |
|---|---|---|
| 8201 | 6.04, 3.27; 1158 | 6.16, 3.16; 1089 |
| 8203 | 6.01, 3.32; 1102 | 6.12, 3.21; 1129 |
| 8205 | 5.97, 3.36; 1104 | 6.08, 3.25; 1082 |

The median and the slowest of five calls, in ms. None failed. On seed 8204 our slowest call under jitter took 1.9 times TCP's slowest.

| Seed | `jitter` | with `tcp-dscp` | `busy-call` | with `tcp-dscp` |
|---|---|---|---|---|
| 8202 | 283, 344 | 474, 962 | 174, 195 | 98.5, 158 |
| 8204 | 288, 1356 | 470, 717 | 178, 205 | 97.0, 109 |
| 8206 | 352, 393 | 433, 549 | 169, 203 | 111, 152 |

## The second series: steps

Microseconds from a step's issue. `steps` is on the process rack.

| Experiment, transport | Seed | Lone P50 | Quiet P50 | Quiet P99 | Flood P50 | Flood P99 | Lag P99 | Gbit/s | CPU a step | Failed | Steal, % |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `default`, lanebreak | 8201 | 597 | 566 | 1425 | 573 | 1567 | 412 | 8.92 | 1414 | 0 | 0.02 |
| | 8202 | 549 | 580 | 1637 | 581 | 1490 | 466 | 8.86 | 1511 | 0 | 0.01 |
| | 8203 | 491 | 497 | 1463 | 574 | 1383 | 444 | 8.89 | 1346 | 0 | 0.02 |
| | 8204 | 534 | 539 | 1475 | 593 | 1691 | 429 | 8.99 | 1380 | 0 | 0.01 |
| | 8205 | 545 | 529 | 1468 | 538 | 1356 | 409 | 8.86 | 1384 | 0 | 0.01 |
| | 8206 | 592 | 540 | 1512 | 560 | 1445 | 419 | 8.99 | 1442 | 0 | 0.02 |
| | 8207 | 1189 | 1306 | 5805 | 1250 | 23977 | 1334 | 7.72 | 2066 | 0 | 3.94 |
| | 8208 | 776 | 630 | 2464 | 655 | 2084 | 500 | 8.81 | 1632 | 0 | 0.16 |
| `default`, tcp-dscp | 8201 | 563 | 549 | 1961 | 905 | 4008 | 451 | 9.30 | 1426 | 0 | 0.01 |
| | 8202 | 503 | 512 | 1373 | 885 | 3390 | 446 | 9.29 | 1386 | 0 | 0.02 |
| | 8203 | 554 | 559 | 1713 | 937 | 3556 | 461 | 9.28 | 1455 | 0 | 0.01 |
| | 8204 | 562 | 553 | 1706 | 950 | 3517 | 680 | 9.27 | 1408 | 0 | 0.01 |
| | 8205 | 468 | 501 | 1687 | 779 | 2797 | 404 | 9.32 | 1326 | 0 | 0.01 |
| | 8206 | 488 | 529 | 1566 | 826 | 3258 | 425 | 9.30 | 1374 | 0 | 0.01 |
| | 8207 | 632 | 604 | 2234 | 1142 | 9668 | 923 | 9.21 | 1512 | 0 | 0.11 |
| | 8208 | 676 | 627 | 2279 | 1138 | 3768 | 638 | 9.21 | 1512 | 0 | 0.05 |
| `default`, tcp-careful | 8201 | 572 | 499 | 1566 | 724 | 3324 | 310 | 9.02 | 1364 | 0 | 0.01 |
| | 8202 | 492 | 527 | 1322 | 665 | 2008 | 268 | 9.02 | 1384 | 0 | 0.01 |
| | 8203 | 573 | 551 | 1611 | 732 | 2274 | 312 | 9.08 | 1446 | 0 | 0.01 |
| | 8204 | 519 | 532 | 1435 | 662 | 3623 | 266 | 8.96 | 1379 | 0 | 0.01 |
| | 8205 | 462 | 466 | 1159 | 613 | 2999 | 260 | 9.17 | 1278 | 0 | 0 |
| | 8206 | 512 | 559 | 1982 | 691 | 2667 | 316 | 8.93 | 1459 | 0 | 0.01 |
| | 8207 | 566 | 627 | 1717 | 812 | 2987 | 366 | 8.86 | 1532 | 0 | 0.11 |
| | 8208 | 615 | 675 | 2071 | 787 | 3011 | 367 | 8.92 | 1609 | 0 | 0.02 |
| `fifo`, lanebreak | 8201 | 565 | 545 | 1369 | 568 | 1557 | 401 | 8.57 | 1420 | 0 | 0.02 |
| | 8202 | 567 | 507 | 1166 | 627 | 1622 | 398 | 8.94 | 1363 | 0 | 0.02 |
| | 8203 | 483 | 524 | 1399 | 575 | 1413 | 392 | 9.02 | 1381 | 0 | 0.02 |
| | 8204 | 565 | 563 | 1585 | 601 | 1596 | 405 | 8.66 | 1446 | 0 | 0.04 |
| | 8205 | 590 | 546 | 1503 | 601 | 1431 | 400 | 8.90 | 1397 | 0 | 0.02 |
| | 8206 | 509 | 597 | 1550 | 583 | 1506 | 403 | 8.83 | 1461 | 0 | 0.01 |
| | 8207 | 780 | 945 | 3366 | 3938 | 104362 | 2429 | 6.32 | 1906 | 0 | 7.15 |
| `fifo`, tcp-dscp | 8201 | 459 | 519 | 1528 | 1617 | 7565 | 489 | 9.29 | 1366 | 0 | 0.01 |
| | 8202 | 514 | 497 | 1755 | 1592 | 12630 | 471 | 9.29 | 1376 | 0 | 0.01 |
| | 8203 | 553 | 491 | 1607 | 1570 | 5978 | 397 | 9.30 | 1309 | 0 | 0.01 |
| | 8204 | 481 | 521 | 2612 | 1731 | 7621 | 599 | 9.25 | 1344 | 0 | 0.01 |
| | 8205 | 461 | 489 | 1481 | 1646 | 9760 | 481 | 9.28 | 1320 | 0 | 0.02 |
| | 8206 | 533 | 560 | 1668 | 1633 | 5322 | 416 | 9.28 | 1386 | 0 | 0.01 |
| | 8207 | 498 | 507 | 1544 | 2106 | 14025 | 1715 | 8.78 | 1329 | 0 | 1.64 |
| `push`, lanebreak | 8201 | 576 | 518 | 1391 | 702 | 1601 | 372 | 8.83 | 1315 | 0 | 0.02 |
| | 8202 | 668 | 546 | 1415 | 768 | 2024 | 384 | 8.83 | 1438 | 0 | 0.01 |
| | 8203 | 460 | 550 | 1309 | 711 | 2169 | 386 | 8.78 | 1369 | 0 | 0.01 |
| | 8204 | 589 | 518 | 1438 | 764 | 1752 | 447 | 8.84 | 1402 | 0 | 0.03 |
| | 8205 | 575 | 540 | 1330 | 677 | 1645 | 395 | 8.79 | 1405 | 0 | 0.03 |
| | 8206 | 489 | 527 | 1410 | 761 | 2112 | 392 | 8.80 | 1347 | 0 | 0.01 |
| | 8207 | 713 | 674 | 2085 | 4504 | 158767 | 2678 | 8.01 | 1651 | 0 | 7.44 |
| `push`, tcp-careful | 8201 | 527 | 539 | 1856 | 1202 | 4296 | 552 | 8.49 | 1420 | 0 | 0.01 |
| | 8202 | 522 | 536 | 1610 | 1211 | 4392 | 493 | 8.45 | 1416 | 0 | 0.01 |
| | 8203 | 511 | 573 | 1821 | 1233 | 4756 | 448 | 8.50 | 1426 | 0 | 0.01 |
| | 8204 | 627 | 677 | 2078 | 1193 | 4329 | 567 | 8.41 | 1477 | 0 | 0.01 |
| | 8205 | 469 | 527 | 1840 | 1182 | 3723 | 440 | 8.56 | 1349 | 0 | 0.01 |
| | 8206 | 484 | 489 | 1378 | 1150 | 3387 | 453 | 8.55 | 1325 | 0 | 0 |
| | 8207 | 701 | 669 | 2625 | 1338 | 4102 | 612 | 8.40 | 1539 | 0 | 0.36 |
| `busy`, lanebreak | 8201 | 558 | 1816 | 11264 | 3253 | 15426 | 5792 | 6.33 | 1500 | 0 | 0.18 |
| | 8202 | 559 | 1599 | 11910 | 3768 | 15576 | 4625 | 6.36 | 1655 | 0 | 0.55 |
| | 8203 | 496 | 1948 | 10792 | 4227 | 20798 | 5343 | 6.53 | 1699 | 0 | 0.65 |
| | 8204 | 497 | 1797 | 10940 | 3858 | 16876 | 4379 | 6.28 | 1565 | 0 | 1.02 |
| | 8205 | 495 | 1683 | 10478 | 4081 | 23553 | 5235 | 6.50 | 1542 | 0 | 0.50 |
| | 8206 | 447 | 1732 | 11647 | 3662 | 16968 | 4792 | 6.59 | 1476 | 0 | 0.02 |
| | 8207 | 3322 | 9574 | 79097 | 6806 | 78259 | 4670 | 6.09 | 1716 | 0 | 7.57 |
| `busy`, tcp-dscp | 8201 | 736 | 2113 | 8590 | 3849 | 12340 | 3636 | 7.03 | 1357 | 0 | 0.47 |
| | 8202 | 1029 | 2901 | 10588 | 3348 | 26649 | 3615 | 7.42 | 1341 | 0 | 0.41 |
| | 8203 | 617 | 1935 | 10520 | 3551 | 10713 | 3925 | 7.49 | 1277 | 0 | 0.17 |
| | 8204 | 651 | 2430 | 10376 | 4073 | 24299 | 4247 | 7.04 | 1516 | 0 | 0.90 |
| | 8205 | 547 | 2374 | 9201 | 3749 | 17114 | 3844 | 7.55 | 1469 | 0 | 1.16 |
| | 8206 | 563 | 2070 | 10299 | 3357 | 17511 | 3460 | 7.00 | 1332 | 0 | 0.02 |
| | 8207 | 4331 | 3814 | 22680 | 15277 | 161106 | 16544 | 6.41 | 1366 | 0 | 6.90 |
| `steps`, lanebreak | 8201 | 717 | 841 | 4177 | 990 | 6462 | 388 | 7.14 | 2877 | 0 | 0.42 |
| | 8203 | 702 | 836 | 4886 | 904 | 2758 | 361 | 6.87 | 2757 | 0 | 0.16 |
| | 8205 | 648 | 719 | 3613 | 764 | 2807 | 265 | 6.88 | 2479 | 0 | 0.01 |
| `steps`, tcp-dscp | 8201 | 717 | 897 | 8446 | 5395 | 420892 | 19088 | 7.73 | 1866 | 1 | 0.64 |
| | 8203 | 648 | 821 | 4217 | 1260 | 7284 | 264 | 7.68 | 1690 | 0 | 0.04 |
| | 8205 | 562 | 635 | 1512 | 1096 | 11754 | 229 | 7.78 | 1576 | 0 | 0.03 |

## The first series

| Experiment, transport | Seed | Lone P50 | Quiet P50 | Quiet P99 | Flood P50 | Flood P99 | Lag P99 | Gbit/s | CPU a step | Failed | Steal, % |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `default`, before | 8101 | 691 | 815 | 2513 | 1035 | 4495 | 143 | 9.23 | 2980 | 0 | 0.07 |
| | 8102 | 634 | 915 | 2793 | 1060 | 4651 | 187 | 8.85 | 2945 | 0 | 0.04 |
| | 8103 | 607 | 780 | 2239 | 1027 | 5626 | 122 | 8.84 | 2835 | 0 | 0.01 |
| | 8104 | 675 | 933 | 3314 | 1134 | 4761 | 343 | 8.71 | 2926 | 0 | 0.09 |
| | 8105 | 599 | 754 | 2487 | 912 | 4329 | 111 | 9.24 | 2866 | 0 | 0.01 |
| | 8106 | 580 | 805 | 2274 | 1073 | 4536 | 207 | 9.21 | 2893 | 0 | 0.02 |
| | 8107 | 622 | 741 | 1902 | 999 | 4320 | 124 | 9.24 | 2822 | 0 | 0.01 |
| `default`, lanebreak | 8101 | 600 | 563 | 1841 | 611 | 1990 | 445 | 8.81 | 1506 | 0 | 0.03 |
| | 8102 | 564 | 561 | 1609 | 627 | 1862 | 451 | 8.90 | 1509 | 0 | 0.04 |
| | 8103 | 582 | 532 | 1398 | 577 | 1463 | 395 | 8.93 | 1422 | 0 | 0.02 |
| | 8104 | 572 | 594 | 1643 | 647 | 1665 | 447 | 9.02 | 1514 | 0 | 0.04 |
| | 8105 | 528 | 606 | 1684 | 556 | 1403 | 418 | 8.97 | 1477 | 0 | 0.01 |
| | 8106 | 489 | 586 | 1889 | 590 | 1628 | 480 | 8.87 | 1437 | 0 | 0.01 |
| | 8107 | 505 | 500 | 1396 | 522 | 1288 | 403 | 8.84 | 1298 | 0 | 0.02 |
| `default`, tcp-dscp | 8101 | 618 | 571 | 1878 | 947 | 4539 | 637 | 9.26 | 1470 | 0 | 0.01 |
| | 8102 | 542 | 588 | 1529 | 1018 | 4034 | 638 | 9.26 | 1510 | 0 | 0.07 |
| | 8103 | 523 | 510 | 1628 | 943 | 3125 | 708 | 9.28 | 1391 | 0 | 0.01 |
| | 8104 | 554 | 506 | 1696 | 897 | 4402 | 599 | 9.30 | 1367 | 0 | 0.02 |
| | 8105 | 497 | 580 | 1792 | 913 | 3399 | 526 | 9.27 | 1427 | 0 | 0.01 |
| | 8106 | 550 | 493 | 1324 | 871 | 3037 | 372 | 9.30 | 1368 | 0 | 0.01 |
| | 8107 | 476 | 507 | 1339 | 821 | 4149 | 422 | 9.33 | 1377 | 0 | 0.01 |
| `default`, tcp-careful | 8101 | 563 | 546 | 1569 | 727 | 3328 | 309 | 9.05 | 1445 | 0 | 0.01 |
| | 8102 | 544 | 557 | 1522 | 742 | 2755 | 296 | 8.95 | 1452 | 0 | 0.01 |
| | 8103 | 547 | 526 | 1641 | 742 | 2866 | 292 | 8.85 | 1424 | 0 | 0.01 |
| | 8104 | 505 | 533 | 2561 | 738 | 3057 | 330 | 8.94 | 1413 | 0 | 0.01 |
| | 8105 | 503 | 582 | 1494 | 707 | 2525 | 311 | 9.03 | 1442 | 0 | 0.01 |
| | 8106 | 531 | 558 | 1588 | 757 | 5020 | 314 | 8.73 | 1430 | 0 | 0.01 |
| | 8107 | 439 | 487 | 1248 | 683 | 2971 | 280 | 9.09 | 1347 | 0 | 0.01 |
| `fifo`, lanebreak | 8101 | 604 | 590 | 1891 | 605 | 1623 | 432 | 8.95 | 1504 | 0 | 0.03 |
| | 8102 | 599 | 568 | 1539 | 621 | 1599 | 440 | 8.77 | 1448 | 0 | 0.01 |
| | 8103 | 524 | 481 | 1179 | 591 | 1545 | 412 | 8.48 | 1338 | 0 | 0.01 |
| | 8104 | 587 | 522 | 1386 | 636 | 1685 | 396 | 8.99 | 1388 | 0 | 0.01 |
| | 8105 | 578 | 546 | 1492 | 572 | 1607 | 454 | 9.01 | 1375 | 0 | 0.02 |
| | 8106 | 554 | 517 | 1257 | 616 | 1669 | 422 | 8.84 | 1395 | 0 | 0.02 |
| | 8107 | 623 | 536 | 1352 | 589 | 1349 | 377 | 8.93 | 1362 | 0 | 0.02 |
| `fifo`, tcp-dscp | 8101 | 585 | 571 | 1735 | 1610 | 6874 | 500 | 9.28 | 1431 | 0 | 0.01 |
| | 8102 | 541 | 559 | 1810 | 1654 | 7722 | 546 | 9.26 | 1439 | 0 | 0.02 |
| | 8103 | 513 | 508 | 1490 | 1603 | 4322 | 483 | 9.28 | 1366 | 0 | 0.01 |
| | 8104 | 505 | 536 | 1564 | 1657 | 5101 | 490 | 9.24 | 1410 | 0 | 0.03 |
| | 8105 | 524 | 555 | 1354 | 1629 | 8929 | 477 | 9.27 | 1408 | 0 | 0.01 |
| | 8106 | 506 | 556 | 1740 | 1578 | 8143 | 487 | 9.27 | 1444 | 0 | 0.01 |
| | 8107 | 493 | 524 | 1536 | 1598 | 20769 | 452 | 9.29 | 1379 | 0 | 0.03 |
| `push`, lanebreak | 8101 | 540 | 509 | 1305 | 754 | 1701 | 355 | 8.77 | 1375 | 0 | 0.02 |
| | 8102 | 557 | 560 | 1446 | 739 | 2000 | 396 | 8.75 | 1434 | 0 | 0.03 |
| | 8103 | 503 | 554 | 1436 | 882 | 2504 | 435 | 8.83 | 1429 | 0 | 0.02 |
| | 8104 | 609 | 585 | 1521 | 829 | 2100 | 465 | 8.71 | 1522 | 0 | 0.02 |
| | 8105 | 608 | 578 | 1517 | 832 | 1970 | 497 | 8.80 | 1470 | 0 | 0.03 |
| | 8106 | 524 | 523 | 1241 | 720 | 1643 | 374 | 8.82 | 1355 | 0 | 0.02 |
| | 8107 | 611 | 559 | 1351 | 768 | 1942 | 400 | 8.76 | 1443 | 0 | 0.03 |
| `push`, tcp-careful | 8101 | 651 | 596 | 2013 | 1191 | 3412 | 467 | 8.46 | 1491 | 0 | 0.01 |
| | 8102 | 513 | 579 | 1958 | 1187 | 3401 | 476 | 8.49 | 1448 | 0 | 0.01 |
| | 8103 | 579 | 556 | 2262 | 1118 | 3403 | 451 | 8.50 | 1404 | 0 | 0.01 |
| | 8104 | 523 | 523 | 1351 | 1231 | 3574 | 480 | 8.51 | 1408 | 0 | 0.02 |
| | 8105 | 548 | 593 | 1516 | 1294 | 4280 | 573 | 8.46 | 1475 | 0 | 0.01 |
| | 8106 | 485 | 542 | 2122 | 1224 | 3684 | 545 | 8.53 | 1366 | 0 | 0.01 |
| | 8107 | 521 | 597 | 2033 | 1256 | 4384 | 474 | 8.46 | 1468 | 0 | 0.03 |
| `busy`, lanebreak | 8101 | 640 | 2713 | 12862 | 4450 | 17614 | 5128 | 6.36 | 1620 | 0 | 1.55 |
| | 8102 | 550 | 1810 | 11313 | 3839 | 15357 | 1171 | 6.15 | 1534 | 0 | 0.96 |
| | 8103 | 531 | 1927 | 11174 | 3257 | 17424 | 3945 | 6.33 | 1600 | 0 | 0.50 |
| | 8104 | 468 | 2226 | 12374 | 4602 | 19680 | 5357 | 6.34 | 1594 | 0 | 0.43 |
| | 8105 | 597 | 2135 | 11058 | 3637 | 14929 | 4093 | 6.34 | 1584 | 0 | 0.91 |
| | 8106 | 510 | 1588 | 10722 | 2913 | 15855 | 3888 | 6.28 | 1413 | 0 | 0.05 |
| | 8107 | 456 | 2123 | 10441 | 3794 | 14467 | 3774 | 6.16 | 1605 | 0 | 0.65 |
| `busy`, tcp-dscp | 8101 | 564 | 2288 | 8846 | 4072 | 21105 | 4219 | 6.98 | 1584 | 0 | 1.54 |
| | 8102 | 559 | 1824 | 9020 | 3471 | 11152 | 3441 | 7.17 | 1269 | 0 | 0.66 |
| | 8103 | 973 | 2971 | 10282 | 3686 | 11512 | 3015 | 7.04 | 1417 | 0 | 0.94 |
| | 8104 | 897 | 2802 | 11009 | 3709 | 12314 | 2668 | 7.28 | 1386 | 0 | 1.06 |
| | 8105 | 551 | 2292 | 9278 | 3497 | 13197 | 4011 | 7.20 | 1539 | 0 | 0.60 |
| | 8106 | 500 | 1931 | 8613 | 3159 | 11914 | 3945 | 7.15 | 1402 | 0 | 0.15 |
| | 8107 | 520 | 1731 | 10191 | 3371 | 10022 | 3194 | 7.43 | 1328 | 0 | 0.45 |
| `default --rack process`, lanebreak | 8101 | 630 | 680 | 2753 | 1088 | 3769 | 246 | 6.56 | 1124 | 0 | 0.04 |
| | 8102 | 572 | 548 | 1611 | 824 | 2747 | 227 | 6.89 | 1024 | 0 | 0.01 |
| | 8103 | 609 | 825 | 2794 | 929 | 3351 | 244 | 6.83 | 1087 | 0 | 0.02 |
| | 8104 | 562 | 688 | 2076 | 802 | 2702 | 205 | 6.75 | 1057 | 0 | 0.01 |
| | 8105 | 495 | 642 | 1927 | 774 | 2562 | 175 | 7.30 | 964 | 0 | 0.01 |
| | 8106 | 486 | 656 | 2304 | 750 | 2512 | 183 | 7.01 | 997 | 0 | 0.01 |
| | 8107 | 550 | 664 | 1787 | 859 | 3006 | 203 | 7.20 | 989 | 0 | 0.01 |
| `default --rack process`, tcp-dscp | 8101 | 641 | 1206 | 5507 | 1082 | 59886 | 205 | 7.05 | 1041 | 0 | 0.03 |
| | 8102 | 557 | 637 | 3025 | 1176 | 13170 | 205 | 7.90 | 919 | 0 | 0.01 |
| | 8103 | 614 | 792 | 3019 | 1343 | 64710 | 213 | 7.69 | 1019 | 0 | 0.02 |
| | 8104 | 561 | 672 | 2052 | 1179 | 16892 | 196 | 7.59 | 969 | 0 | 0.02 |
| | 8105 | 598 | 711 | 2576 | 1834 | 93584 | 193 | 7.79 | 935 | 0 | 0.01 |
| | 8106 | 559 | 645 | 1493 | 1278 | 38722 | 178 | 7.88 | 905 | 0 | 0.01 |
| | 8107 | 564 | 719 | 2315 | 1051 | 20380 | 165 | 7.83 | 932 | 0 | 0.01 |
