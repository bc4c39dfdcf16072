# Late hosts in the simulator

The hosts' threads have [changed since](the-simulators-threads.md). The costs have not.

## The problem

Simulated hosts polled, knew their link's rate, and paid 1 us a batch. The protocol was fitted to them, and on real hosts with the defaults it
turned slowness into failure. No seed could show that, so every such fix needed an idle machine and minutes.

## What was measured

The `costs` example, on four cores of a Xeon (model 207) under KVM, Linux 7.3 at 250 Hz. Microseconds; two runs.

| | P10 | P50 | P90 | P99 | P99.9 | most |
|---|---|---|---|---|---|---|
| A waking | 39; 38 | 57; 58 | 103; 98 | 164; 171 | 294; 309 | 399; 404 |
| The send that causes it | 14; 14 | 21; 21 | 37; 34 | 70; 58 | 170; 115 | 383; 202 |
| A waking on busy cores | 4; 3 | 12; 3 | 18; 6 | 44; 15 | 70; 23 | 76; 32 |
| The send that causes it | 36; 34 | 45; 34 | 53; 37 | **4,295; 2,282** | 6,010; 6,420 | 6,539; 6,749 |
| A send of 100 B that wakes nobody | 1.9; 1.2 | 2.4; 1.3 | 6.1; 2.2 | 16; 14 | 38; 39 | 343; 59 |
| A read of 100 B | 0.6; 0.5 | 0.8; 0.5 | 1.5; 0.7 | 2.7; 2.1 | 8; 13 | 51; 31 |
| First touch of 4 KiB | 1.8; 1.4 | 2.2; 1.7 | 2.7; 2.3 | 5.2; 3.9 | 51; 32 | 680; 693 |
| First touch of 2 MiB | 5,922; 4,151 | 6,173; 4,291 | 6,468; 4,505 | 6,682; 4,785 | 6,707; 4,810 | 6,861; 4,836 |

Two earlier runs, on any core, had wakings with a P99.9 of 728 and 3,820 us. The model's tail is theirs: 730 us at P99.9, and 4 ms at most.
The cost of a byte is from [the cost of a byte](the-cost-of-a-byte.md). A task's 2 us is an estimate.

**A wrong guess.** We expected a sleeper to wake *later* beside a busy loop, and meant to draw that wait from a second table. It wakes sooner, since the
core is not idle. What costs milliseconds is losing the core afterwards, about once in a hundred turns, and then until a tick. So the model keeps
each thread's lag, as EEVDF does: a light thread is mostly prompt, and a thread that always has work gets half a core in pieces of 4 ms.

**A surprise.** A huge page is no cheaper for each byte than small ones here: a cold buffer fills at under 4 Gbit/s.

## Against the lab

`steps-few --warm`, seeds 1 to 3, with the library of 01d9221. Steps in microseconds, from their start. No figure of the model was changed after this comparison.

| | Lab, process rack | Simulator |
|---|---|---|
| Lone P50 | 674, 795, 747 | 532, 540, 536 |
| Lone P99 | 1,231, 2,732, 1,607 | 2,362, 2,670, 2,157 |
| Quiet P50 | 713, 793, 770 | 542, 549, 553 |
| Quiet P99 | 1,707, 3,285, 1,619 | 2,864, 2,888, 3,166 |
| Flood P50 | 794, 858, 839 | 556, 548, 550 |
| Flood P99 | 3,877, 3,808, 3,987 | 3,024, 3,304, 2,898 |
| Goodput, Gbit/s | 9.01, 8.60, 8.70 | 9.09, 9.15, 9.15 |
| Shards refused, of 400 | 0, 0, 20 | 10, 0, 8 |
| Hosts' processor time, s | 69, 71, 68 | 64, 65, 64 |

All are within a factor of two, the quiet P99 of seed 3 only just (1.96). The simulated P99 is the tail of the wakings, flood or no flood. In the lab the flood
raises it by 1.2 to 2.5 times, and in the simulator by 0.9 to 1.1. **Do not judge that ratio in the simulator.**

## The failures, simulated

The library of 01d9221. `scripts/write-late-cases DIR`, then `lanebreak sim DIR/CASE --warm --stand-ins`. One seed unless several are given.

| Case | Simulated | Seen on real hosts |
|---|---|---|
| `relapse`, built in | 39% fail, and it never comes back | 38% fail |
| `slow-uplink`: the same outage, on an uplink 40% used | 13% fail in its 6 s | (simulated before: 22% in 8 s) |
| `slow-hosts`: 100 hosts of one core, 200 us a batch, 54% used | none fails | none, at 60% of the limit |
| `slow-hosts-frozen`: a third of them paused for 0.8 s | 13% fail, and 22% of steps | 2,550 to 5,570 calls fail, on 200 VMs |
| `idle`: 50 x 16 MB, no rate stated | none of 750 refused; but 18 of 1,200 in `steps-few` | 9 to 18 of 250, in three runs of nine |
| `busy` | 4.3 to 4.4 Gbit/s; 8, 9 and 10% fail | 3.9; up to 12% |
| `neighbour`: four CUBIC streams | all 250 fail | 16 to 56%, behind HTB |
| `jitter`: 4 MB with 0 to 20 ms | 12 of 12 fail | 36 of 36 |
| `small-busy-pull`: 50 x 4 MB, one busy core each | 1.9 Gbit/s; **none fails** | 0.5 to 1.0; up to 24% |
| The same with 2 ms of jitter at host 0 | 0.4 Gbit/s; 66% fail | |
| `small-busy-call`: 64 MB, one busy core each | **none of 16 fails** | 27 of 64 |
| The same with 2 ms of jitter | none fails, but the slowest takes 1.79 s | |

Busy cores alone do not give the two failures that were seen between VMs. We think that those VMs' network added delay when they were busy, which the protocol took for a
queue; the rows with jitter suggest it, and we did not check on VMs. The neighbours are harsher here than behind HTB, perhaps because all priorities share one buffer.

## What was kept as it was

Tuned hosts run event for event as before, so the swarm's seeds and the table of scenarios mean what they meant. Only `relapse` moved, since its switches' limit took effect.
The new troubles have seeds of their own, from 10,000,000,000. The first 3,000 of those broke no promise.

Stalls are now measured by the lab's observer. It also counts time in queues, which raised four rows of the table by 2 to 5 ms. We considered following each long message by
the tag in its packets' headers, which would see one stall beside its sibling. That ties the simulator to the wire, so the protocol's own reports were kept for that case instead.
