# The switch's threads

## The problem

The lab measures a short call's tail while a port is full of bulk, and every packet crosses a switch in software.
If a small packet waits for a thread that is copying 64 KB, the switch is what gets measured. Yet small and bulk
packets must share each port's one buffer, rate and order, or the result means nothing.

## What was built

- Each lane has its own sockets and threads. The thread that reads a batch sends it, from the same memory.
- Only tickets enter a port, one for each packet. A port is behind a spin lock that is held for arithmetic alone.
  Whichever thread comes by moves the port's time forward, and sets aside the other threads' tickets. An express
  thread so needs nothing from a bulk thread but the lock.
- A port keeps its own timeline, and a batch enters its host's link at the kernel's receive timestamp.
- Tickets that come out are gathered back into batches, for at most 25 us.

A single thread for both lanes was not built again: the measurements that led to two lanes in the hosts had
already shown it to be the bottleneck.

## What it costs

    cargo run --release -p lanebreak-switch --example relay_bench -- --ms 150 [--gbps 25 --bulk 2]

Plain UDP on a 32-core VM, every thread polling on a core of its own, two express threads in each switch. Times are
in microseconds. Each cell has all three runs, in order.

| | direct P50 | quiet P50 | quiet P99 | flood P99 | flood over quiet |
|---|---|---|---|---|---|
| **10 Gbit/s**, one bulk thread; bulk at 9.3, 9.3, 9.3 Gbit/s | | | | | |
| 100 B in a rack | 8.9, 5.3, 6.2 | 17, 19, 12 | 27, 31, 19 | 28, 37, 23 | 1.02, 1.19, 1.17 |
| 100 B across racks | 6.0, 6.3, 6.8 | 26, 25, 23 | 61, 49, 39 | 51, 43, 48 | 0.84, 0.88, 1.23 |
| 2 KB across racks | 7.5, 7.8, 8.7 | 35, 33, 30 | 73, 81, 56 | 78, 58, 66 | 1.07, 0.71, 1.18 |
| step of 22 calls | 87, 92, 91 | 156, 182, 143 | 223, 236, 186 | 241, 240, 191 | 1.08, 1.02, 1.03 |
| **25 Gbit/s**, two bulk threads; bulk at 23.6, 23.1, 23.5 Gbit/s | | | | | |
| 100 B in a rack | 8.6, 7.3, 6.4 | 15, 18, 13 | 26, 32, 22 | 38, 43, 34 | 1.47, 1.36, 1.53 |
| 100 B across racks | 5.8, 6.1, 7.4 | 22, 23, 26 | 42, 43, 49 | 43, 45, 58 | 1.02, 1.07, 1.18 |
| 2 KB across racks | 7.4, 7.6, 9.1 | 28, 30, 34 | 59, 64, 65 | 59, 64, 72 | 1.00, 1.00, 1.11 |
| step of 22 calls | 75, 92, 96 | 131, 165, 145 | 171, 240, 192 | 251, 240, 263 | 1.47, 1.00, 1.37 |

A link carries at most 9.57 Gbit/s of payload in 10, and the short calls use some of it. At 25 Gbit/s the switch alone
takes up about all of a 1.5x allowance on the shortest path. The median there rises by 2 to 5 us. The likely cause
is the busy port's state moving between cores; that has not been isolated.

## Options

These are single runs of 80 to 120 ms a figure, and most came before the change to one run a turn. Runs of one
binary differ by about 20%, so only the larger differences mean anything.

| Choice | Options, with what was measured | Taken |
|---|---|---|
| Express threads | quiet step P50: 1 thread 224 us; 2 threads 141 to 181; 3 threads 156; 4 threads 144 | 2 |
| Which thread gets a packet | by source: step P50 173 quiet, 211 flood. By both addresses: 141 to 164, and 151 to 186 | both addresses: by source, a whole fan-out lands on one thread. (We left that to the kernel, which [did not do it](following-a-step.md).) |
| Kernel timestamps | 2 KB across racks, quiet P50: 28 to 34 us with, 39 without. No difference at 100 B | with |
| Longest wait for the rest of a batch | 0 us: 113 k sends, 2 KB P50 42 us. 25 us: 84 to 91 k, 28 to 34 us. 60 us: 77 k, 34 us | 25 us: most of the gain, at under half of a full batch's time on a 10 Gbit/s link |
| How often a bulk thread looks at a busy port | every turn, or every 4 us: no difference beyond the noise | 4 us, which leaves the lock free |

Timestamps let a packet's time on the wire overlap the time that the switch takes to read it. The stronger reason for
them was argued and not measured: without them, a bulk thread that is 100 us late turns a paced sender's packets into
a 125 KB burst in that host's FIFO, and the host's short calls then wait behind a queue that it never caused.

## A wrong guess

The first loop read as many batches as it had just sent, and then sent everything that was ready, on the theory that
batching pays. It did the opposite. The model was left alone for whole rounds of sending, and bulk went through in lumps.
Reading one batch and sending one run in each turn is simpler, and was faster:

| One bulk thread | rounds | one a turn |
|---|---|---|
| 25 Gbit/s link, batches of 44 packets | 15.4 Gbit/s | 22.4 Gbit/s |
| 10 Gbit/s link, batches of 8 packets | 8.6 Gbit/s | 9.3 Gbit/s |

## Limits

Later changes, to the threads and the ports, are in [a rack for everyone to everyone](a-rack-for-everyone-to-everyone.md).

- The packets from one host to another go through one thread, so a single pair gets about 22 Gbit/s at best.
- Small batches cost more. With batches of 8 packets, one bulk thread managed 10.6 Gbit/s of a 25 Gbit/s link (under `perf`).
- Grants share the bulk threads, since they share the hosts' bulk port. They overtake in every port, but can wait
  for a copy.
- A late packet cannot take back link time that another thread's packet has already moved past. The error is
  always toward later, never earlier.

## A port that started late

`a_backlogged_port_sends_at_its_full_rate` failed twice in some twenty runs of the suite. The first time we blamed the test's own start, and had it count from each send. The second time the port was 687 ms behind all the same.

A batch enters the model at the time that the kernel stamped on it, so a thread that reads late catches up. In 20 runs, the first packet once came after 107 ms, and the last on time. But the kernel only begins to stamp some time
after the first socket on the machine asks, and until then it gives the time of the read. The second failure came in the first run with no other endpoint on the machine. So a switch now waits for true stamps before it says that it has started, and the test is unchanged.

That cause is inferred, since we did not reproduce the failure. With the stamps thrown away, the port fell up to 33 ms behind in the 14 runs that gave a figure. With them it was under 3 ms in all 20.

**That was the wrong cause, and the test failed a third time.** This time we ran all of the switch's tests in a loop until we could watch it fail.

| Guess | What we saw |
|---|---|
| The panel's file waits for the disk | No worse beside `dd`, and no better in `/dev/shm` |
| A page fault falls between the two clocks that date a batch | No gap of 20 ms there, in any late run |
| The model starts late | Every stamp was true. It was the threads that ran slowly, taking up to 200 ms over 50 packets |

`perf` showed a mostly idle machine, with a quarter of its busy time in copy-on-write faults. The TUN tests share the process, and run `ip` or `tc` three times for each host. We gave those children a longer `PATH`, and for that Rust's `Command` falls back from
`posix_spawn` to `fork`. Each fork write-protects the whole process, and each fault after it interrupts the other cores. So the switch now finds the program itself (0cdf825).

In 50 runs of each, taken in turn, the suite failed 11 times before, with the port up to 538 ms behind. Afterwards it never failed, and the port was under 2 ms behind. The test is unchanged.
The wait for stamps stays, since the kernel does start them late. Both earlier fixes were made without having reproduced the failure, which in the end took a minute.
