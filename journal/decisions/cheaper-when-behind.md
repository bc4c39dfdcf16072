# Cheaper when behind

**The problem.** On hosts of one core, everyone calling everyone, our highest rate without errors was half of TCP's. TCP's cost for a call falls as it falls behind, and ours did not.
This entry also has [every aim for the default path](#where-each-aim-stands), on a Xeon.

**The load.** Eight VMs of one core run `lanebreak host --warm`, with steps of 12 calls of 100 B to random others, for three seconds. Times are from when a step was due.
Their network is a tunnel on the same core, so **a packet costs a VM about 130 us, and a call in it about 10**. Their speed wanders, and so the rows of one table are from one series. TCP was BBR.

## Three causes

1. **Every step left by itself**, however many waited behind it in Tokio's queue.
2. **The reader took 32 packets and yielded**, which on a full runtime is for 61 tasks. Those could send ten times as many.
3. **A takeover stuck.** The endpoint's own thread read for a late runtime, kept the socket, and woke the runtime's task so that it could come back. But a waking from another thread puts a task
   at the end of Tokio's global queue, behind a second's worth of steps, and no packet can bring it forward from there. Meanwhile each request was a waking, a task and a packet.

## What was kept

- **Corking** (`cork.rs`, d6003f7). While no worker is idle, one that spends over an eighth of its time sending leaves its calls and answers as mail. The runtime's task takes all of it when the worker next looks for I/O.
- **A reader empties its socket**, for up to 2 ms, unless requests are waiting for their handlers.
- **The own thread reads once at each look** for a late runtime, and neither keeps the socket nor wakes the task, until 100 ms have passed. A runtime that has lately corked is full and not blocked, and gets 50 ms before that begins.
- **Nagle's algorithm while there is a queue** (rule W9, 0fb42d8 and 4e98321). It also serves callers that are not Tokio's, and merges what the window lets go one call at a time.

| 15,000 calls a second a host; one run each, at two of the hosts | P50, ms | Packets a call |
|---|---|---|
| *As it was* | 45 to 65% fail | |
| *The rest have no window, which would hide their differences* | | |
| The reader empties its socket | 2,430 to 2,730 | 0.84 to 1.02 |
| and Nagle | 930 to 1,440 | 0.76 to 0.84 |
| and corking, always | 860 to 870 | 0.66 to 0.76 |
| and corking only if Tokio's global queue is not empty | 750 to 880 | 0.62 |
| Nagle, no corking, and a takeover only after 50 ms | 140 to 640 | 0.44 to 0.59 |
| **All three** | 52 to 60 | 0.37 to 0.41 |
| and a look every 20 ms, not 2 | 47 to 48 | 0.38 to 0.40 |
| Nagle, corking, and a takeover after 2 ms that does not stick | 60 to 350; at 30,000, ten times the 50 ms takeover's | 0.40 to 0.48 |
| `tcp-dscp` | 78 to 110 | 0.63 to 0.67, with its ACKs |

**Wrong guesses.** That the own thread's and the watchdog's wakings mattered: ten times fewer looks gained a tenth. And that a runtime which starts steps need only say so, to be left alone.
A worker that waits for its core says nothing, and that variant was no better than none.

## Nagle was nearly left out

Beside corking it saves only a tenth of the packets at 15,000, and nothing in the simulator's recovery cases. It tells at the limit:

| 25,000 calls a second a host | Calls that failed, of 600,000, in three runs |
|---|---|
| No Nagle | 133,000; 85,000; 91,000 |
| Only first tries wait, and a retry ends the wait, as in TCP | 0; 56,000; 38,000 |
| Small retries wait too | 292; 243; 0 |

Two of the simulator's tests failed on the way, and both were right.

- A held request was stamped anew as of the last read, which could be before it was made. Its time left then came out as none, and it ended "expired" after 165 ms.
- At first every frame waited (0fb42d8). Long messages behind short calls then stalled for 300 ms in three cases of eight, where it had been at most 193. Their queue is one of bytes, which waiting does not shorten.
  So only requests of up to half a packet wait, and only such responses show a queue.

The final rule is narrower than that table's last row, and did worse at 25,000 in a later series, below. We did not run the two in turn. In the simulator's `backlog`, short calls' P99 rose from 5.9 to 8.0 ms.

## The highest rate

Five runs of each, in turn. Times are in milliseconds, over all hosts and runs.

| Calls a second a host | Lanebreak P50 | P99 | Failed | `tcp-dscp` P50 | P99 | Failed |
|---|---|---|---|---|---|---|
| 15,000 | 35 to 92 | 64 to 309 | none | 49 to 103 | 107 to 327 | none |
| 20,000 | 45 to 250 | 118 to 1,073 | **none** | 517 to 1,345 | 1,198 to 2,274 | 0 to 2,725, in three runs |
| 25,000 | 123 to 1,284 | 1,491 to 2,810 | 1,078 to 71,254 | 777 to 1,852 | 1,457 to 3,155 | 2,336 to 15,281 |

With a slightly earlier rule, one run of three at 20,000 shed 39,720 calls at one VM. Beyond the limit we fail more calls than TCP, and both have calls that end up to 3 s after they were due.
Such a call's task waited in Tokio's queue, before the call began or after it had ended. At 20,000 our latest was 1.1 s.

On the Xeon, twelve hosts with a core each call each other over loopback for two seconds, in steps of 11. Three runs each, built without link-time optimisation.

| Calls a second a host | Lanebreak: the median host's P99, ms | Failed | `tcp-dscp` | Failed |
|---|---|---|---|---|
| 70,000 | 4 to 8 | none | 16 to 783 | none |
| 85,000 | 107 to 836 | none | 934 to 1,241 | none |
| 100,000 | 1,612 to 2,400 | 99 to 12,719 | 1,579 to 1,842 | 0, 0 and 1,639; calls of over 2 s in all three |

**Among hundreds of hosts little of this can help**, since a pair then speaks too seldom to share packets. That was not run again for this entry.

## The step on a Xeon

Variants took turns every 20 ms within runs of `steps-few`. Microseconds from a step's issue, in two runs of about 1,300 quiet steps each.

| | Quiet P50 | Quiet P99 | Flood P99 |
|---|---|---|---|
| As it is | 411; 429 | 788; 811 | 887; 963 |
| The helper is woken before sealing | 391; 403 | 684; 734 | 1,003; 965 |
| and a waiter polls for 600 us | 389; 404 | 715; 766 | 832; 940 |
| and there is no yield | 393; 405 | 710; 797 | 891; 908 |
| With the yield, and two Tokio tasks help too | 384; 395 | 685; 736 | 899; 985 |

**The yield is not the cause of the miss.** Handing each send to the helper as it is sealed gained nothing either. The early waking (382391c) was then run in turn with the old library, seven times.
It gained 5% of the quiet P99 and nothing in the flood, for 9% more processor time, and was taken out. Two of its runs had a P99 of 9 and 57 ms, in minutes when the lab itself was late.

Our first handler starts 175 to 220 us after the issue, and TCP's after 134, since a step is numbered and sealed whole before anything leaves. Stamps in fourteen of the slowest 2% of steps showed no one wait.
Every stage takes about twice as long, from the spawning of the task on, and most of those steps overlap others. The profile is flat, with no function over 2.2%.

## Where each aim stands

    lanebreak figures default busy --quick --runs 7 --transports lanebreak,tcp-dscp,tcp-careful --against OLD
    lanebreak figures default --quick --runs 5 --against BASELINE_2 -- --hosts tuned
    lanebreak bench --only round-trip --milliseconds 500; lanebreak bench --only hot-host --milliseconds 2000
    python crates/python/bench/calls.py --only pyzmq --gap-ms 1 --seconds 1.5

On a Xeon VM of 32 cores, at d75e2a5, or a4356d5 for the first five rows. *Before* is 86c1def, in turn. Ratios are over `tcp-dscp`'s unless said, and of the medians of seven runs.

| | Aim | Now | Before | |
|---|---|---|---|---|
| Lone median | 1.1 | 1.04 (369 us) | 1.12 | met |
| Quiet P99 | 1.1 | 1.23 (674 us) | 1.29 | **missed** |
| Processor time for a step | 1 | 0.82 | 0.90 | met |
| Flood P99 over TCP's quiet P99 | 1.25 | 1.74 (953 us) | 1.70 | **missed** |
| Flood P99 over `tcp-careful`'s | 0.75 | 1.08 | 1.06 | **missed** |
| Busy: quiet median | 0.6 | 0.59 | 0.58 | met, barely |
| Busy: quiet P99 | 1 | 1.03 | 0.94 | **missed**, barely |
| Hosts of one core: the highest rate with no errors | 1 | 1.3 on the VMs; 0.85 to 1 on loopback | 0.5 to 0.6, in earlier series | met on the VMs |
| 100 B at 1,000 a second over a bare echo: blocking; from Tokio (three runs) | 1.3 | 0.77 to 0.89; 0.80 to 0.92 | | met |
| Python over pyzmq: P99; processor time (three runs) | 1; 1.5 | 0.35 to 0.57; 0.68 to 0.75 | | met |
| The same with asyncio | 1; 1.5 | 0.59 to 0.68; 0.55 to 0.65 | | met |
| The hot host: errors (three runs) | none | none | none | met |
| Its P99 of steps; of calls served, ms | 1 | 0.7, 0.8, 10; 0.4, 0.6, 17 | 0.6, 0.7, 0.9; 0.3, 0.4, 13 | met in two runs of three |
| Its cores | 8 | 8.2 to 9.3 | 7.6 to 9.0 | **missed** |
| `--hosts tuned` over the second baseline: lone median; quiet P99; flood P99 (five runs) | 1.1 | 1.38; 1.42; 0.98 | | **missed**, but for the flood |

Nothing here was meant to move the first seven rows, and their changes are within the runs' spread. On busy cores the flood P99 was 15.1 ms, against 13.7 before and TCP's 8.9.

**The hot host depends on the hour.** In a slower one, a single run with none of these changes lost 530,000 calls, and five with some of them lost none, on 10 to 12 cores. In this one the old library does as well.
Corking at first took no heed of idle workers, and so put several workers' sends on one: the step's P99 was 1.2 to 8 ms in six runs, and 0.7 to 0.9 in three with that condition. One of those three served with a P99 of 59 ms, which we did not trace.

**Tuned hosts** had no new design. [Four were tried before](fewer-wakings.md#where-each-aim-stands), as were those for busy cores and for the hot host's cores.
