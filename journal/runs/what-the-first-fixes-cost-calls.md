# What the first fixes after 44806875 cost calls

44806875 and d4c46b2d ran in turn, three times each, on an idle AMD EPYC VM of 32 cores:

    unshare -Ur lanebreak figures default --quick --runs 1 --transports lanebreak
    lanebreak bench --only call-rate --milliseconds 700        # and round-trip, and bulk

| | 44806875 | d4c46b2d |
|---|---|---|
| A step's P99 in the flood, ms | 1.54, 1.18, 1.31 | 1.37, 1.26, 1.23 |
| Goodput meanwhile, Gbit/s | 9.03, 9.13, 9.10 | 9.09, 8.97, 9.15 |
| Round trip when polling, P50, us | 25.2, 22.9, 22.8 | 27.2, 26.0, 25.3 |
| Thousand calls a second, one polling thread | 123, 128, 127 | 108, 113, 88 |
| The same, four polling threads | 377, 455, 379 | 306, 318, 302 |
| **The same, Tokio on all cores** | 661, 707, 682 | **259, 263, 248** |
| One long message at a time, Gbit/s | 48.8, 52.8, 51.5 | 50.8, 53.0, 52.0 |

No call of the main job failed. A server's highest rate has fallen to under two fifths, which is below the hot host's 500,000 calls a second.
The suspect is [the write of a watermark](../bugs/fixed/bug-an-old-watermark-file-ran-a-call-twice.md) for each request, under a lock that all partitions share. The fixes were not measured one by one. A file for each partition would remove that lock.
