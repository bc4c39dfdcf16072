# Steps share one core

**The problem.** The main job's flood P99 was 1.7 ms, as in the first release. [Its tail was waits for a core](the-tail-is-the-scheduler.md), but nobody knew whom the threads waited behind.

**The machine.** Unless said, figures are from `lanebreak figures` on an idle AMD EPYC VM of 32 cores, with Linux 6.18.
That kernel has a setting, `sched_vcpu_pack=15`, whose name suggests that it packs threads onto few cores on purpose. We left it alone, and had no kernel without it. So the gains may be smaller elsewhere.

## Whom a step waits for

`trials.py` at 6d26021c records the scheduler's events, and walks back from each step's end through the wakings. Means in microseconds, of one run of `default --quick`.

| The step's thread | Quiet: middle fifth | Slowest 2.5% | Flood: middle fifth | Slowest 2.5% |
|---|---|---|---|---|
| is a caller's worker, and runs or polls | 272 | 505 | 347 | 743 |
| waits behind **another worker of the caller** | 106 | 428 | 117 | 448 |
| waits behind **the background thread** | 118 | 161 | 44 | 130 |
| anything else | 23 | 286 | 216 | 618 |

The caller has six cores, and another of them was idle when these long waits began. The threads that were called to share a step's sends woke on the core of the thread that called them.
So sharing made nothing parallel, and 1,250 steps a second queued for one core. TCP's workers queue in the same way. **The wrong guess** was the bulk threads: they came second, with 106 waits of over 250 us at the servers, against 835 among the caller's own threads.

## Each change alone

Single runs differ by more than most changes do. So fourteen switches were drawn at random every 40 ms, through 15 whole runs (2727466c). Each row compares the halves without and with one switch, in microseconds.
*Worst* is the median, over those turns, of a turn's slowest step. It is steadier than the P99, whose noise is about 100.

| | Flood P50 | Flood P99 | Flood, worst | Quiet, worst |
|---|---|---|---|---|
| **Send threads, which cannot run on the waker's core**, in place of the background thread | 645, 616 | 1,704, 1,650 | 1,320, 1,238 | 1,166, 999 |
| **and those never preempt** (`SCHED_BATCH`; a quarter of the turns) | 619, 601 | 1,749, 1,521 | 1,306, 1,169 | 974, 977 |
| **A task that polls yields between polls** | 615, 645 | 1,740, 1,617 | 1,308, 1,247 | 1,086, 1,064 |
| Bulk threads give way even when short of time | 630, 630 | 1,740, 1,599 | 1,300, 1,256 | 1,084, 1,066 |
| **Bulk threads have the usual time slice**, and not 20 ms | 624, 636 | 1,678, 1,667 | 1,283, 1,265 | 1,047, 1,102 |
| Bulk threads never preempt | 637, 622 | 1,684, 1,665 | 1,282, 1,264 | 1,101, 1,056 |
| Bulk threads yield after each batch | 631, 629 | 1,670, 1,676 | 1,259, 1,295 | 1,080, 1,074 |
| A bulk thread leaves a core that another has wanted | 628, 632 | 1,698, 1,657 | 1,282, 1,266 | 1,071, 1,084 |
| A worker moves itself off a core on which another sends | 632, 628 | 1,670, 1,677 | 1,295, 1,258 | 1,117, 1,032 |
| No idle worker is called to the sends | 626, 634 | 1,572, 1,771 | 1,257, 1,305 | 1,049, 1,115 |
| The sender does not yield after that call | 632, 627 | 1,658, 1,685 | 1,239, 1,320 | 1,001, 1,168 |
| No corking | 630, 630 | 1,662, 1,678 | 1,276, 1,273 | 1,078, 1,078 |
| Sends are shared from 75 us on, even when behind | 630, 630 | 1,622, 1,740 | 1,272, 1,280 | 1,096, 1,062 |
| Waiters poll for 400 us | 638, 622 | 1,674, 1,671 | 1,279, 1,272 | 1,058, 1,098 |

Moving a worker gains a little, but the workers are the application's. Bulk threads that never preempt had seemed the best change of all in two earlier runs (1.28 ms for 1.63).
That was chance, and they cut `busy-shards` from 5.84 to 4.55 Gbit/s. `SCHED_IDLE` cannot be left again without a privilege.
