# Fewer wakings for a step

**The problem.** Once the flood no longer showed in the step's P99, the step's own cost was the main figure. It took 1.09 times TCP's processor time, and on
busy cores its median was 1.8 times TCP's, where a prototype had had 0.13.

Times are microseconds from a step's issue, on the kernel rack with `steps-few`'s load, on a Zen 3 VM of 32 cores unless said. The designs are switches in two commits: c58d980 and 4b44022.

## What a trace showed

From `perf record` of wakings, switches and system calls, for one quiet step. Tracing itself adds a tenth.

| | Wakings | Processor time | TCP's wakings and time |
|---|---|---|---|
| The caller's Tokio workers | 3.6 | 484 | 5.4 and 589 |
| The caller's own thread, which helps to send | 1.2 | 182 | |
| The servers' Tokio workers | 10.0 | 704 | 22.2 and 810 |
| **The servers' own threads, which only look in** | **5.0** | **100** | |

The profile is flat: no function of ours has over 1% of the time. Waking the servers is a quarter of the caller's.

The tail is at the caller. Of its workers' 3.6 wakings, 2.2 were on a core that already ran something, with a P99 wait of 1,048 us, though other cores were idle. (This kernel packs light threads
onto few cores.) The one that waits is usually the worker that Tokio woke to look for more work. While it waits Tokio wakes no other, so a burst of steps queues for a single thread.

## What was kept

| Medians of four or five runs in turn | P50 | P99 | Processor time | TCP's, in that series |
|---|---|---|---|---|
| As it was | 465 | 1,735 | 1,481 | 533; 1,691; 1,337 |
| A server's reader puts off the look (`looks.rs`) | 436 | 1,830 | 1,385 | the same |
| And waiters go on polling, several at once, with no Tokio task on the socket (`polls.rs`) | 404 | 1,811 | 1,290 | the same |
| And a thread yields before a step (`sender.rs`) | 457 | 1,144 | 1,208 | 483; 1,393; 1,278 |

**The yield is a trade.** It costs the median 80 us, mostly, it seems, because the helper is then more often woken on the sender's core. We took the tail. With no budget it made the busy median 5,582, so
it has the bulk threads' budget for long yields, four times as strict. A blocking waiter also yields between polls, since a server on the same host may be waiting for its core. That took a Python call's P99 from 1.05 to 1.13 of
pyzmq's to 0.56 to 0.88.

## What was not

Runs in turn differ by more than these designs do. So the switches also took turns within a run, every 57 steps: 6,000 quiet steps each, and 9,000 in the flood.

| | Quiet P50 / P99 | Flood P50 / P99 |
|---|---|---|
| **As it is now** | 487 / 1,221 | 521 / 1,314 |
| No yield | 401 / 1,562 | 491 / 1,400 |
| Seal one send at a time, so that later steps join it | 494 / 1,256 | 530 / 1,526 |
| The same, two at a time | 512 / 1,339 | 546 / 1,399 |
| A reader does not help to send | 487 / 1,210 | 525 / 1,370 |
| Polling for 400 us, not 200 | 482 / 1,362 | 524 / 1,417 |
| *A second series:* as it is now | 493 / 1,283 | 531 / 1,399 |
| A yield only while another step is open | 423 / 1,504 | 532 / 1,415 |

- **Keeping the helper off the sender's core**, by its affinity, wins the median back (414 for 500), but not the flood's P99, and costs 5% more processor time.
- **Not sharing the sends** saves 6% of the processor time, and adds 100 us to the median and 600 on busy cores.
- **A wrong guess:** that late sealing would merge a burst's sends, as TCP's writer does. The steps of a burst wait in Tokio's queue, where we cannot see them.

## Busy cores

Beside a thread that only computes, a thread that has just run owes time. If it sleeps and is woken before that is paid, it waits for the next tick, 4 ms. So a waiter that polls to the end of its step
is done in 0.5 ms, and one that sleeps after its sends often is not. The prototype polled every time. We backed off exponentially, and one stalled server fails several polls in a row.
The prototype was also timed from when its task started, which leaves out one such waking.

| Two or three runs each | P50 | P99 | TCP's |
|---|---|---|---|
| As it was | 2,073 | 10,857 | 1,738; 9,497 |
| Never polling | 2,679 | 11,550 | the same |
| The endpoint's own thread gives handlers their first poll | 956 | 8,683 | the same |
| **Polling with no backoff** | 1,002 | 10,430 | 2,138; 9,413 |
| Tokio's workers are given a time slice of 100 us | 781 | 7,902 | the same |
| Both of those, with several pollers | 689 | 8,162 | the same |

The short slice meets both aims, and **was not kept**: the workers are the application's, a library should not change how they are scheduled, and TCP would gain too. Serving from
our own thread was not kept either, since nothing would be left to take over from a handler that blocks.

## Where each aim stands

    lanebreak figures default busy --quick --runs 7 --transports lanebreak,tcp-dscp
    lanebreak figures default --quick --runs 5 --against BASELINE_2 -- --hosts tuned
    lanebreak bench --only round-trip; lanebreak bench --only hot-host --milliseconds 4000
    python crates/python/bench/calls.py --only pyzmq --gap-ms 1 --seconds 1.5

At d3724dc. Each ratio is of the medians of seven runs, over `tcp-dscp`'s, unless said. No call failed but on the hot host. The Zen 3's runs were noisy: TCP's quiet P99 ranged from 1,293 to 2,460.

| | Aim | Zen 3 | Xeon |
|---|---|---|---|
| Flood P99 over TCP's quiet P99 | 1.25 | 0.87 (1,576; worst run 4,504) | **1.51, missed** (1,242 over 825) |
| Lone median | 1.1 | 1.06 | **1.11, missed** |
| Quiet P99 | 1.1 | 0.87 | **1.11, missed** |
| Processor time for a step | 1 | **1.06, missed** (run by run, 0.98 to 1.08, median 1.01) | 0.86 |
| Busy: quiet median | 0.6 | **0.69, missed** | not measured |
| Busy: quiet P99 | 1 | **1.09, missed** | not measured |
| Hosts of one core: the highest rate | 1 | **about 0.5, missed** | not measured |
| 100 B at 1,000 a second over a bare echo, blocking; from Tokio (three runs) | 1.3 | **3.4; 3.1, missed** | 0.88 to 0.99, [before this work](the-hottest-host.md) |
| The same over an echo whose ends are on separate cores | | 0.80; 0.75 | not measured |
| Python over pyzmq: P99; processor time (three runs, with the yield as a switch) | 1; 1.5 | 0.75; 0.73. With asyncio 0.49; 0.60 | not measured |
| The hot host (one run) | no errors, 1 ms, 8 cores | **2,019 errors, 246 ms a step and 1.1 s served, 14.7 cores: missed** | [missed before this work](the-hottest-host.md) |
| `--hosts tuned` over the second baseline: lone median; flood P99 (five runs) | 1.1 | **1.42; 1.29, missed** | not measured |

**The Xeon.** The designs were chosen on the Zen 3, and the Xeon had this one series, with none of the library before it. There the flood adds a third to our P99, and the lone median varied from 405 to 607.
We do not know whether the yield helps there or harms, so that is the first thing to try. Goodput was 1.00 of TCP's on the Xeon, and 0.95 on the Zen 3.

**The echo.** On the Zen 3 the kernel runs both ends of the bare echo on one core, in 22 us, which two hosts cannot do. Back to back a blocking call takes 30 to 35 us, where the
second baseline, whose server spun between calls, took 9. `Polling::Forever` is for those who want that.

**The hot host** keeps up with 300,000 calls a second each way, on 9.6 cores. That is 16 us a call where the aim allows 8.9, and at the full load the machine's other half, which plays the peers, is 95% busy. To
[the earlier trials](the-hottest-host.md) we added four. One poller, no yield and short time slices each moved the cores by under 7%. Half as many calling partitions cut the hellos by 70% or more, but
queued steps for 260 to 310 ms.

**Tuned hosts.** The second baseline divided a step among four polling threads, which kept their state in their own caches. Now the issuing thread numbers and seals it, and one thread reads the replies, so that a step can be admitted or shed whole.
Quiet medians, against the baseline's 104: as it is, 145; the step is left to the polling thread, 152; sealing late, 134; both, 149. Dividing it among the polling threads again gave 141 and 158, against 156 and 211 in that series.

**Hosts of one core.** Twelve hosts, with the lab's `OWN_CORES` set to 1, make steps of 11 calls of 100 B to each other for 1.2 to 1.5 s. So short a run has errors only far beyond its limit, so we took the highest rate with a P99 under 50 ms.

| Thousands of calls a second a host: P99 in ms, and processor time for a call | 16 | 20 | 28 | 36 |
|---|---|---|---|---|
| `tcp-dscp` | | 6; 41 | 8 to 23; 33 | 31; 27 |
| Lanebreak | 11; 47 | 15 to 164; 43 | 1,577; 45 | errors |
| with no largest window | | | 1,502; 45 | |
| with a look every 20 ms | | | 484; 36 | 841; 28 |
| with both, and a least timeout of 30 ms | | | **26; 35** | 872; 29 |

A full runtime reads its sockets only every 61 tasks, which here is 10 ms. TCP gains by that, since more calls share each read and write. We take it for a blocked runtime: callers retry, and the endpoint's own thread takes over and
makes a task and a packet of each request. So the cost of a call stays high just when it should fall. The cure is to tell a runtime that is full from one that is blocked, for instance by the steps that it starts, and to
have the timeout follow. That is not built.

## The driver is no smaller

This work added about 170 lines to it, and we found no mechanism to take out that a test or a row above does not need.
