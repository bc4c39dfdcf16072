# Tuning the short call

**The problem.** The new lane missed nearly all of its targets for short calls. Saturated, it made 1.18 times TCP's calls for a target of 1.6, and its [first figures](../runs/first-figures-of-the-new-lane.md) had been 1.41.
The main job's flood P99 was 0.45 of careful TCP's, for 0.33. We looked for what had been lost, and for what could still be deleted.

**The result.** No one thing was lost, and the targets are still missed. Three small rules and some deleted work were kept. The rest of this entry says why more cannot be had by tuning.

**The method.** Times are from an idle AMD EPYC VM of 32 cores with Linux 6.18, unless said. Runs differ by more than most changes do, so all hosts [drew the switches at random](send-threads-read-the-answers.md) every 40 ms.
d06654e6, e4182727 and 12446f24 have the switches, and `lab/timeline/trial` there has the commands. Counts of instructions are Callgrind's, for both ends of a call in one thread, with the clock slowed 300 times. They leave out the kernel.

## The roofline

From `perf record` of `lanebreak mesh saturated` and `mesh busy`, in microseconds a call at both ends. One run each.

| | Saturated: Lanebreak | TCP | Busy: Lanebreak | TCP |
|---|---|---|---|---|
| Kernel | 2.9 | 4.9 | 13.5 | 16.6 |
| Copies and cipher | 1.0 | 0.3 | 1.4 | 0.3 |
| Allocator, Tokio, buffers' counts, clock, the benchmark and the rest | 1.1 | 3.5 | 3.2 | 4.8 |
| **The protocol** | **1.0** | | **2.5** | |
| **The driver** | **0.8** | | **2.3** | |
| All | 6.8 | 8.8 | 23.0 | 21.7 |
| The target allows | 5.5 | | 18.4 | |

- **Saturated**, the target needs 1.3 us less, and all of the protocol and the driver is 1.8. So three quarters of our own code would have to go.
- **Busy**, the target needs 4.6 us less, which is all of our own code. Waking and switching threads is the largest part of the kernel's share, as it is of TCP's.
- No function of ours has over 1.5%. By source line, the dearest line has 1.4% at saturation, and 0.45% among 64 hosts on six cores.

The prototype that set the targets had 0.6 us of protocol and driver in `busy`, and no handshakes, windows, gates, paths, cancellation, takeover or metrics. Its kernel's share was 8.4 us, on other hardware and with one owner.

## What a call does

| For one call, both ends | A lone call | One step of 36 to 12 peers | Eight such steps open |
|---|---|---|---|
| Instructions, thousands | 56 | 19 | 12 |
| Atomic operations | 180 | 50 | 28 |
| Lines of code and of data that miss a cache of 64 KB | 4,000; 1,100 | 600; 410 | 120; 220 |
| Source files of the product with a line that runs | 166 | 150 | 125 |
| Instructions on the product's own lines, and not on inlined library code | 19,300 | 6,100 | 3,550 |
| of which **the congestion windows** | 1,200 | 400 | 126 |
| **the gates** | 450 | 117 | 33 |
| **the nonce's salt**, beside 35 ns for each pass that sends | 16 | 3 | 0.5 |
| **the TCP fallback**, with no connection open | 22 | 6 | 1 |

So the windows and gates together are 4 to 9% of our own instructions, which is 1 to 2% of a call's time. The salt and the fallback cost nothing that a benchmark could show.
**They do not explain the fall from 1.41.** That figure was the thin driver's, in another hour: [beside the endpoint's own driver](the-driver-of-bundles.md) it made 1.26 to 1.34, and the endpoint 1.24 to 1.30. The profiled run above made 1.32.
We had blamed `pow` and `getpid` too. The first is the benchmark's, which draws its sizes. The second is no cost of each call: it comes whenever a reading task registers its descriptors anew.

System calls for each 100 calls, on six cores of a busy Xeon. `saturated` and `busy` had three hosts, with `--aliases 6`.

| | Sends | Reads | Watermarks | epoll | Timers | Yields | Futexes | Context switches |
|---|---|---|---|---|---|---|---|---|
| `saturated` | 18 | 6 | 7 | 8 | 0.5 | 0.3 | 4 | 2.3 |
| TCP | 18 | 14 | | 6 | | | 2 | 4.8 |
| `busy` | 62 | 52 | 30 | 82 | 3 | 33 | 7 | 20 |
| TCP | 59 | 57 | | 31 | | | 25 | 29 |
| `crowded` | 190 | 136 | 92 | 159 | 68 | | 1 | 154 |
| TCP | 193 | 192 | | 127 | | | | 134 |

Both transports put as many calls in a send. The watermark's write is the one system call that TCP has no match for, and [it is what keeps *not executed* true](a-hot-server-shares-no-file.md) across a crash.

**The budgets of the design are missed by far.** A lone call runs lines of 166 files, for 30. An earlier count, before pages and windows, was 79.
A caller takes three locks for a warm step: its partition's, the step's record and the copy of its counters. A server takes five: its partition's, its queue's, its responses', its watermarks' and its counters'. A Tokio reader adds one at each end, and the aim was one.
The caller has 120 named times and ratios, for 40, among 181 constants.

## Each change alone

Changes are in percent, but for the main job's, which are in microseconds. The standard error is about 0.5% for rates, processor time and the P50, and 4% for the P98. In `crowded` the first is 1 to 2%. For the main job's P99 it is 50 to 100 us.

| Kept | Load | Calls a second | Processor time | P50 | P98 |
|---|---|---|---|---|---|
| **A hot host corks a step while other calls are open** | `hot` | | -5.4 | -21 | -13 |
| **No task polls while calls are corked** | `saturated` | +3.6 | -3.6 | -3.7 | -2.6 |
| | with owners | -0.8 | -0.4 | -0.6 | +7.5, with an error of 6 |
| **The reading task stays among wide steps** | `busy` | | -0.5 | -2.5 | -3.9 |
| | The main job | | | -7 us | P99: -28 us |

Each was drawn in `saturated`, `hot` and the main job, and the last two in `busy`. Elsewhere they changed nothing. A host is *hot* once its load needs four calling partitions, which takes seven cores.
The last row is within the noise: in the same run a switch that cannot act on six cores seemed worth 110 us. It is kept since a task that never retires gained 74 us here and [64 before](send-threads-read-the-answers.md#first-round), so the sign has held three times.

With all three, in three runs beside TCP. The deleted work below is in these too.

| Over TCP's | Runs | Before, on other days | Target |
|---|---|---|---|
| The main job's flood P99, over careful TCP's | 0.51; 0.36; 0.38 | 0.45 | 0.33 |
| The same, in us | 1,179; 1,227; 1,228 | 1,159 to 1,334 | |
| `saturated`, calls a second | 1.18; 1.25; 1.23 | 1.10 to 1.22 | 1.6 |
| `hot`, step P99 | 1.01; 1.44; 1.75 | 1.1 to 1.7 | 1.0 |
| `hot`, step P50 | 1.40; 1.47; 1.38 | 1.74 | |

**So the main job has not measurably changed.** Its ratio moves with TCP's P99, which was 2.3 to 3.5 ms.

The deleted work is a pass's empty lists, two copies of the counters, a search of all partitions for the next alarm, and a copy of the ended calls. Together they took 2% off a call's processor time among 32 crowded hosts, in one run with both versions at once on a Xeon.
Under the other loads that was within the noise.

## What lost

| Switch | Guess | Found |
|---|---|---|
| Corked calls gather for 1,200 us; or for as long as the worker is busy | More calls share a send | Saturated rate 0.0 and +0.1. A send has about 11 calls already |
| They gather for the whole time while any call is open | | +1.0, and 1.7 less processor time. But beside one long poll, every corked call would wait 400 us |
| A bundle's handlers all run before its answers leave; or answers wait 250 us | Bundles are answered in two sends | Within 0.5 in all loads |
| No second worker helps a serving partition | The two contend for the queue | Saturated +0.2. The main job's P99 +56 |
| Any host corks a step while other calls are open | What helps a hot host helps all | The main job's P50 +46 and P99 +125. `busy` gains nothing |
| No spinning for the lock | | Nothing |
| Sends are never shared | It costs `busy` its target | 0.4 less processor time, and the P50 4% longer |
| No read before a call | | Within the noise, even among crowded hosts |
| Timers always move lazily | Crowded hosts move two timers for three calls | `crowded`: 5.7 *more* processor time, since timers then fire in vain |
| Send threads preempt bulk threads | They wait for their cores in a flood | The main job's P99 +152 |
| Three send threads; one calling partition; no idle worker is called | Each seemed worth 3 ms of a P99 of 20 ms, on a host that took a third of the cores' time away | On a calm host +9, +34 and -48 |
| Fat LTO with one unit of code | A thread that has just woken spends its time fetching code | 6% less processor time among crowded hosts, 3.5% in `busy` and none at saturation, on a Xeon. It is the application's choice, and would slow every release build |

## What is left, and why

- **The main job's tail** is still [the kernel's waking of the caller's workers on one core](send-threads-read-the-answers.md#what-stands-in-the-way). Only pinning them cures that, and they are the application's.
- **Crowded hosts** pay for cold caches: on a Xeon two thirds of their time is in user space, and no file of ours has over 1.1%. One step in three also waits for a handshake, since its peer had been quiet for 750 ms.
- **Lookups among 19,200 peers** took 57 us a call on a Xeon, for TCP's 38. The allocator has 15% of that, the timers' heap 5% and hash tables 3%, since most peers fall asleep between two calls, at both ends.
  Keeping them awake could save that quarter at most, which does not reach TCP, and would cost the bound on an idle peer's memory (P116). It was not tried.
- **A million calls a second from 10,000 callers on eight cores** is out of reach by more than half. Each of those calls is a bundle of one, with a read, a watermark and a send of its own. One run, of calls of 100 B:

| Offered, a second | Failed | P50 | P99 | The server's processor time a call |
|---|---|---|---|---|
| 250,000 | none | 0.28 ms | 60 ms | 19 us, which would fill eight cores at 420,000 |
| 500,000 | 48% | 2.3 s | 3.3 s | |
| 1,000,000 | 42% | 1.2 s | 2.3 s | |

The callers ran on 15 threads of the same machine, and their times of over 2 s show that they were behind too. So the two lower rows say that the load failed, and not what the server alone can do. TCP was not run.

**A crash under Valgrind** showed on the way. rustix's `sched_getcpu` reads the vDSO that Valgrind has unmapped, so any program crashed there at its first wide step. The library now asks the C library.
