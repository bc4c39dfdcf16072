# The main job on wire version 3

Wire version 3 adds a token, terms and a count of missed packets to each express packet, and tests of the path. Does the main job pay for that?

694d3396 ("old") and ff52b190 ran in turn with `tcp-careful`, five times each, on 32 idle cores of an AMD EPYC VM. Both have the first release's controllers.

    lanebreak figures default fifo --quick --runs 5 --transports lanebreak,tcp-careful --against OLD

Medians, with the range. No call failed.

| | New | Old | `tcp-careful` |
|---|---|---|---|
| **With priorities:** flood P99, us | 1,652 (1,378 to 2,212) | 2,010 (1,519 to 2,808) | 2,686 (2,609 to 3,058) |
| Quiet P50, us | 583 (551 to 597) | 562 (537 to 691) | 549 (482 to 602) |
| Lone P50, us | 645 (513 to 722) | 567 (487 to 750) | 562 (462 to 596) |
| Gbit/s | 8.81 (8.67 to 8.94) | 8.93 (8.60 to 8.96) | 8.95 (8.79 to 9.19) |
| Processor time a step, us | 1,528 (1,428 to 1,615) | 1,530 (1,433 to 1,747) | 1,413 (1,268 to 1,493) |
| **Without:** flood P99, us | 1,761 (1,641 to 2,020) | 1,731 (1,700 to 1,764) | 2,596 (2,366 to 3,208) |
| Quiet P50, us | 546 (505 to 616) | 540 (497 to 585) | 482 (470 to 553) |
| Lone P50, us | 525 (473 to 622) | 490 (467 to 519) | 498 (446 to 559) |
| Gbit/s | 8.78 (8.60 to 8.87) | 8.87 (8.60 to 9.04) | 9.13 (9.02 to 9.17) |
| Processor time a step, us | 1,414 (1,370 to 1,543) | 1,408 (1,340 to 1,504) | 1,291 (1,260 to 1,422) |

The ranges overlap in every row, so the two are level as far as five runs can tell. Two small costs lean the same way in both series, and are worth a longer run: goodput is 1% lower,
and a lone step's median is 7 to 14% longer.
