# Following a step from hop to hop

## The problem

A step took 240 us alone, and its P99 was about 720 us, flood or no flood. [An earlier entry](a-step-is-cache-misses.md) blamed the caller's express
thread, on the evidence of `perf`. But a profile of a thread that polls does not say what it is waiting for. So this time every read and send, in all
82 processes, wrote the cycle counter to a buffer of its own thread, and the buffers were merged into one timeline for each step.

The caller had sent everything by 100 us, and spent most of the next 150 waiting. **The earlier entry was wrong.** A request lay 22 us in the switch's
socket at the median, where a response lay 7. All 22 requests of a step went through one of the switch's four threads, which needs 6.5 us for each where the caller needs 4.3.

We believed that the kernel picks among sockets that share a port by a hash of both addresses, and had
[written so](switch-threads.md). For sockets on a wildcard it leaves the destination out.

## What was changed

1. The switch steers by both addresses, with a BPF program of nine instructions (fa06aa9). Alone, that gained little: the caller was nearly as slow.
2. The express lane may have more threads than the bulk lane (52eb1ac). Before, each one cost a bulk thread's core as well.
   An earlier trial of two threads had gained only 10 to 25%, because the switch's one thread was in the way.

Each bottleneck hid the other. Figures are in microseconds, from the first round of `steps` on a 32-core Xeon VM, two runs each, in turn.

| | lone P50 | quiet P99 | flood P99 |
|---|---|---|---|
| Before | 232, 232 | 660, 745 | 745, 669 |
| The switch steers by both ends | 229, 231 | 735, 504 | 699, 544 |
| and two threads in each of the caller's lanes | 194, 200 | 476, 448 | 450, 511 |
| Two express threads and one bulk | 171, 214 | 426, 479 | 444, 479 |
| Three | 184, 183 | 325, 314 | 328, 311 |
| Four | 196, 177 | 352, 317 | 379, 359 |

Four lost to three, probably because the servers had a core fewer to share. With [a smaller pool](near-cores.md) four were level or ahead, and the lab now gives four.
The P99 falls much further than the median because it was steps waiting for each other, and that wait goes with the square of the time that a step holds a thread.

The other transports get the same threads (6494e4e). `tcp-dscp` gained as much from all this: its flood P99 went from about 3,300 us to 1,100.

## Where a step's time goes now

Medians for one call to a server that shares its core, in the other rack, in a lone step of 148 us:

| | us |
|---|---|
| The caller makes 36 calls, and its lanes number them | 15 |
| Waiting for its turn to be sent | 0 to 25 |
| Two switches, of which 6 is the queue for the caller's 10 Gbit/s link | 19 |
| Waiting for the server's turn on its core (52 at P95) | 20 |
| The server | 5 |
| Two switches back | 16 |

The step is the slowest of about 22 such paths. The link alone needs 33 us each way for its 38 KB. The largest part that is left is the lab's: 79 servers take turns on ten cores.

## Tried, with no gain

- **Servers that sleep on a core that a spinner keeps awake**, instead of yielding in turn. Flood P99 434 and 373 us, against 376 and 297. Without preemption at waking (`SCHED_BATCH`),
  374 and 314. The switch pays for the waking what the server saves.
- **At most six servers a core**, so that each keeps its TLB entries: 322 us against 277. The hot servers then have to share too.
- **A small loop for the idle lane** (1369fc8), which touches fewer pages in each turn on a shared core. Inside the noise. Kept, because it also made the lane's turn simpler.
- **Building a step's mail in two passes**, and cleaning slots earlier: the caller's 8 us did not move.
- **Whole-program optimisation** (fat LTO, one codegen unit): 8.1 and 8.0 us for a direct call against 8.4 and 8.1, for a build that took several times as long.
- **Calling from the lane's own thread** (c46589d), so that nothing is handed over: 7.6 us against 8.3, beside a bare echo's 4.2. We had guessed that the two hand-overs were half of
  what Lanebreak adds. The socket options are another 0.3 us, the ciphers 0.4 and clocks about as much. The other 2 us are spread over some fifty functions, so 1.5x a bare echo is out of this design's reach.

[A later entry](turns-on-a-shared-core.md) looks at the tail.

Not built: a process that watches all of a core's sockets and hands the core to the host that has work. It might save 20 us a step. But it would need a hook in the library that only the lab could use,
and it would make the lab look better without making the transport better.
