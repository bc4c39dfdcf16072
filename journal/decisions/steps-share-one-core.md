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

## Together

Medians of runs in turn, on fresh seeds (75bb4607): six of `default --quick`, three of `busy` and two of `busy-shards`. Each change is added to those above it. No call failed.

| | Quiet P50, us | Quiet P99 | Flood P50 | **Flood P99** | Its range, ms | `busy`: flood P99, ms | `busy-shards`, Gbit/s |
|---|---|---|---|---|---|---|---|
| Before | 598 | 1,690 | 615 | 1,634 | 1.5 to 1.8 | 16.6, 14.2, 15.2 | 6.07 |
| The usual slice | 584 | 1,543 | 650 | 1,631 | 1.4 to 2.5 | 14.1, 13.1, 13.3 | |
| Send threads, and yields between polls | 519 | 1,361 | 641 | 1,546 | 1.3 to 1.7 | 10.3, 14.6, 17.0 | 6.58 |
| Bulk threads always yield | 493 | 1,289 | 622 | **1,304** | 1.2 to 1.6 | | |
| `tcp-careful`, two runs afterwards | 493 | 1,610 | 622 | 2,700 | 2.7 | | |

Goodput stayed at 9.1 Gbit/s, and processor time at 1.5 ms a step. The last row is 0.48 of `tcp-careful`'s flood P99, where the aim is 0.4.

**What was kept of the last row** is its senders' half. A sender plans at the rate at which it has been sending, so one that has waited its turn in an incast [seems short of time](../bugs/fixed/bug-a-waiting-sender-stopped-giving-way.md).
One late grant then stopped its yields. Such a sender now only takes a short slice. A CPU-limited receiver still does not yield: on ten cores, always yielding raised the P99 of `pages-10` from 10 ms to 15.
It cost `busy-shards` and `busy-call` nothing there (2.43 and 2.48 Gbit/s; 1.29 and 1.33; three runs each). The senders' half was not timed alone before it was kept.

On those ten cores, the light mesh's processor time did not change (six runs each). `mesh busy` had a P50 of 425 and 429 us, for 407 and 389, and half to two thirds of the P99.

The first send threads had two faults, which `tests/api/send_threads.rs` now checks. They could take a goodbye from a close, which did not wait for them.
And an independent review found that they inherited the cores and the priority of whichever thread first made a wide step.

**The hot host may have paid for this.** `mesh hot` was not run before these changes were kept. Three runs at 58ee7656 had P99s of 686, 67 and 13 ms, and two calls failed.
[Earlier runs](a-steps-timeline.md#the-drivers-policies), on other VMs, had 3.6 to 38. The send threads and the yields between polls are suspects, and neither was tried alone there.

## Busy cores

Three runs in ten had a P99 of 20 to 65 ms. `blocked.py` at 2727466c lists the uninterruptible sleeps of a step's threads. On ten cores it found two kinds.

- **The table of descriptors grew**, when a thread opened a source port. That waits 20 to 33 ms for RCU. The table is now grown at `bind`, and four further runs had no such sleep.
- **The process's memory lock.** glibc grows a thread's heap by `mprotect`, a few pages at a time. The caller's workers did so about 200 times in a run.
  Its bulk threads did so about 100 times as the first wave began, and mapped 36 buffers. None of those buffers was unmapped. Workers waited up to 18 ms for the lock, and up to 10 once the bulk threads had the usual slice.
  We take it that the lock passes to a thread that must then wait for its core, but did not trace the holder. These waits remain.

**The gains on busy cores did not repeat.** Three later runs at 36c066e0, on another VM, gave `busy-shards` 5.6 to 6.1 Gbit/s, for TCP's 7.3. `busy` had a P99 of 21, 29 and 15 ms, for `tcp-careful`'s 11, 10 and 20.
By then the senders yielded when short of time, and the bulk controller had changed too. On ten cores those yields cost nothing: `busy-shards` had 2.38 Gbit/s with them and 2.41 without (four runs each), and `busy` 7.4 ms and 8.7 (five).
They were not switched off on 32 cores, so the cause is not known.

## The simulator

The simulator [without a tick](the-tail-is-the-scheduler.md#the-simulator) was tried again (9fde19c5). The test that had 10,414 unknown outcomes now passes, and four of 184 fail: `marks_alone_make_no_megabyte_late` as before, and three others, each on one seed.
On `scoreboard --lane express --quick` the two simulators are level: 251 errors for 230, and 12,072 unknown outcomes for 12,828. So those tests probably rest on their seeds. They were not changed, and the tick stays.
