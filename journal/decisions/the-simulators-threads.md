# The simulator's threads

**The problem.** Once [the thread that waits did the work](the-thread-that-waits.md), the simulator still had the shape before: one state machine
that both called and served, peers shared out by address, and a thread through which every call passed. So it never ran the sorting by route, a step that goes whole to
one partition, or the rule for late timers. And the protocol kept three mechanisms for the simulator alone.

## What is shared

| Option | |
|---|---|
| Run the library's driver on simulated sockets and threads | Its locks, Tokio tasks and system calls would all need a seam, in the code that most needs to be quick. Not tried |
| **Share what decides, and model what takes time** | Chosen. `Destination::of`, `Express::finish_turn` and `proto/src/driver.rs` are run by both. Who is awake, and when, is the model |

A turn is one instant, so the lock and its mail are not simulated. The model check and `tests/reentry.rs` cover those. Nor is the back-off of a waiter's polling.

## What it found

With bulk turns as the library takes them, and every test and seed as it was, two faults of the bulk lane showed.

- **One thread took every turn at the link.** Each began its burst early by its own lateness, so the one with the larger figure always came first. The other's
  messages stalled for 670 ms (`one_sender_serves_hundreds_of_receivers_in_time`). The host now has one figure.
- **Fairness chunks used up a low pace.** One receiver of sixty had an estimate near its floor, and 23 messages waiting. It made no scheduled grant, so it measured
  nothing, and refused all 23 at their deadline. Those chunks now count against the pace only while something else is granted.

## What it costs to be faithful

The old lane read between every two calls of a step, and answered 15 times for each call. The library has not done either since it had partitions, so
`should_read`, that arbitration and the outbox's two sides went. On a tuned host with one express thread and 1 us a batch:

| | The old model | The library's shape |
|---|---|---|
| A lone call to a host in the middle of a step of 300 | at most 14 us | 64 us: it waits for a turn's sends and a read |
| A step of 8, issued 50 us into a step of 300 | under 100 us | 207 us: its replies share a socket with the other's |
| `barrier` in the table of scenarios, P99 | 10.0 ms, 3,227 drops | 18.6 ms, 1,282 drops |

The first two would improve if a thread that polls helped with sends only while its own sockets were empty. That was not tried.

## Against the lab

`steps-few --warm` with plain hosts, on the library of 78a2e73. Steps in microseconds from their start, P50 / P99. The lab has one run on each rack, with
seed 1, on a Xeon. No cost of the model was fitted to these.

| | Lab, process rack | Lab, kernel rack | Simulator, seed 1 | Seeds 2 and 3 |
|---|---|---|---|---|
| Lone | 567 / 917 | 572 / 993 | 383 / 1,209 | 384 / 1,791; 382 / 2,017 |
| Quiet | 642 / 1,408 | 544 / 1,339 | 399 / 2,152 | 401 / 2,049; 401 / 2,261 |
| Flood | 713 / 1,822 | 641 / 1,605 | 408 / 2,621 | 410 / 1,997; 412 / 2,371 |
| Goodput, Gbit/s | 8.33 | 9.23 | 8.79 | 8.80; 8.80 |
| Hosts' processor time, s | 33 | 42 | 22 | 22; 22 |

With the same seed all are within a factor of two. The lone P99 of seed 3 is 2.2 times the lab's. The median is low, probably because a send in the lab also pays for the rack and
for waking its receiver. The P99 is high, because the model's wakings have the tail of the worst run that was measured. The flood raises the median by 11 to 18% in the lab and by 2 to 3% here,
so **what a flood does to a step is still to be judged in the lab.**

Beyond the tests' seeds, 22,000 more of the swarm broke no promise: 12,000 tuned, 6,000 with late hosts, and 4,000 with failover.
