# A step's timeline

**The problem.** On busy hosts a step took 1.67 times as long as TCP's, for only 1.18 times the processor time. That suggested a loss in structure, which [small cuts](what-a-short-call-costs.md) could not mend.

**The result.** No such loss was found. No variant of corking, polling or sharing beat the driver's own, and the cuts that were kept gain a few percent. A prototype with almost no protocol only just reaches the aim of 0.7.

**Method.** *Large* is `lanebreak mesh busy` on an AMD EPYC VM of 32 cores. *Small* is five hosts on ten cores of an overloaded one, with `--step-calls 12`, so that three calls still share a peer.
Except in the first table and for the hot host, variants ran at once and took turns of 100 ms (`--turn`). Two copies of one build then differed by 1 to 3% in processor time. The small mesh's latencies were mostly useless.

## Where the time goes

Large, one run each, with probes (c2a85ab5). Medians, in microseconds. The prototype has the cipher, replay windows and saved answers, but no handshake, retry, window, cancellation or takeover.

| | Lanebreak | TCP | Prototype | with two workers sending |
|---|---|---|---|---|
| From the spawn until the task starts | 42 | 35 | 43 | 43 |
| the step is handed in | 73 | 64 | 56 | 56 |
| a little over half of its sends have returned | 261 | 162 | 161 | 139 |
| **it has ended** | **823** | **598** | **467** | **449** |
| One send by a caller | 9 | 12 | 10 | 9 |
| One read by a server, with its handlers and sends | 47 | | 33 | 29 |
| Such reads a step | 8.0 | | 5.7 | 6.2 |
| **Processor time a call** | **25.8** | **22.2** | **16.0** | **15.1** |
| The step, when polling | 572 | 309 | 302 | 268 |

So the bound is about 0.75 of TCP's step, 0.7 of its processor time, and 0.45 with polling. A step is 24 sends whoever makes them. Our kernel time is already under TCP's (27,000 samples against 37,000), and our user time twice TCP's (28,000 against 13,000).

That user time is spread over 2,700 cache lines of code, on 316 pages. In a microbenchmark, a line of data cost 1 ns warm, 18 ns after a move to a near core, and 140 to 180 ns after a move to a far one. A line of code cost 2, 8 and 41 ns.

## The driver's policies

**The wrong guess** was corking: 80% of the steps were corked, and yet shared no sends. Large, two runs each (2f180447), while the hypervisor took some of the cores. Compare only within a group.

| | Step P50, us | Processor time a call, us |
|---|---|---|
| As it is | 926, 934 | 21.5, 21.6 |
| Steps cork only when the reader is behind | 926, 905 | 22.6, 22.6 |
| A thread that sends much does not poll | 847, 883 | 22.4, 22.6 |
| Both | 871, 886 | 22.1, 22.6 |
| and it shares its sends with a second worker, with no yield or background thread | 911, 920 | 22.5, 22.5 |
| TCP | 641, 628 | 18.6, 18.4 |
| *With `Polling::Busy`:* as it is | 606, 563 | 32.8, 31.8 |
| Steps cork only when the reader is behind | 773, 620 | 33.2, 32.3 |
| All three | 730, 583 | 33.4, 32.7 |
| Sleeping TCP | 610, 555 | 20.5, 19.6 |

One partition of each kind on two cores saved 2 to 4%, and would halve what such a host can serve. It was not kept.

| The hot host, two runs each | P99, ms | Cores |
|---|---|---|
| As it is (caf50d02) | 38, 3.6 | 9.6, 9.8 |
| Corking only when behind; never | 373, 19; 95, 5.4 | 9.8 to 10.3 |
| Steps go round the partitions, and no waiter polls | 12, 2.5 | 9.4, 10.0 |
| and no sends are shared, with four partitions instead of eight | 729, 705 | 8.6, 8.7 |
| TCP | 1.6, 1.5 | 8.4 |
| As it is (2f180447) | 11, 10 | 9.7, 9.4 |
| No polling, and sends are shared with a second worker | 180, 174 | 9.4, 9.2 |
| even when the reader is behind | 2,003, 1,923 | 4.0, 4.4 |

The last row is a **cliff**: over a million calls failed in each run, while eight cores were idle. It was not traced. On the small mesh, one partition that was offered 200,000 calls a second each way answered a tenth of them.

## Less work a call

Small, at 100,000 calls a second, two runs. Each change is added to those above it.

| | Processor time, over the first row's |
|---|---|
| Before | 1 |
| A request writes nothing that partitions share, reads the clock once, and its response needs no command | 1.02, 0.98 |
| A step has no handle for each call, its slots take no global lock, and a receive keeps its headers | 1.00, 0.97 |
| Parsing is inlined, and a caller with nothing waiting does not search its queues | 0.98, 0.97 |
| *Not kept:* sessions, calls, slabs and the partition's state are prefetched (eea52d7e) | 0.98, 0.95 |

Each is within the noise. Fifteen percent had been expected, since 50 instructions had a quarter of the program's own samples, and the hottest were atomic ones. **That was the second wrong guess.** An atomic instruction only waits for the cold
stores before it, so removing one moved its samples to the next. The first row is meant for hosts with many cores, where it was not measured alone.

Four kinds of prefetching, each alone, gave 0.95 to 1.02, and none gained in both runs. In the microbenchmark, prefetching a far core's line before an atomic write cut 140 ns only to 112.

One codegen unit gave 1.00 and 0.98, and with `opt-level = "s"` 1.10 and 1.04. The build stays as it is. Fat LTO and profile-guided builds were not tried, since users of the crate would not get them.

## Streams and tonic

Each of tonic's calls left by itself, and so did each answer. A stream's calls and answers are now corked if their thread has sent within 200 us. Five hosts, 40,000 calls a second in steps of 36; two runs, and two more on a slower machine.

| | Step P50, us | Processor time a call, us |
|---|---|---|
| Before | 949, 2,043; 5,993, 7,717 | 74, 112; 145, 134 |
| Corked within 50 us (6327677b) | 751, 2,156 | 63, 108 |
| **within 200 us** | 729, 2,109; 4,605, 5,385 | 57, 102; 131, 126 |
| HTTP/2 | 986, 2,536; 6,121, 9,905 | 64, 108; 149, 148 |

**The cost:** if that worker then computes, what it has corked waits for the takeover, even while other workers are idle. An independent review saw 15 ms. Plain calls are left out for that reason. A sixth of what remains is `malloc` and `free`.

## Python

Over pyzmq's P50 in the same run, two runs of `crates/python/bench/calls.py` on the overloaded machine. They show no gap.

| | 694d3396 | Now |
|---|---|---|
| Blocking calls, back to back; 1 ms apart | 0.15, 0.24; 0.71, 0.46 | 0.24, 0.22; 0.45, 0.49 |
| With asyncio | 0.52, 0.46; 0.58, 0.61 | 0.13, 0.40; 0.48, 0.51 |

The worst figure was a stream's first token, at 0.9 to 1.1 of grpcio's. A stream that followed a pause started a runtime, since a lasting one would have been woken by the replies to plain calls. Now a runtime stops reading once 16 calls have come from
outside and none of its tasks waits, so Python keeps it. Over the time of a stream beside an open one, the first item took 1.22 and 1.18 before, and takes 0.98. Plain calls after streams take as long as without (312 us each).

Counting the reading task's own wakings was tried first, and failed its test. A blocking waiter often takes the packet first, so the kernel wakes the worker and the task never hears of it.
