# A rack that the kernel runs

## The problem

Every figure crossed a switch that we wrote, whose threads poll on cores of their own, and which TCP could reach only by TUN devices. A reader
had no reason to trust it, and a user's host has no such thing beside it. The lab needed a second rack, made of parts that we did not write.
This kernel has veth, HTB, TBF, u32 and classic BPF, and no `prio`, `netem` or queue that marks ECN.

All runs below are of `steps-few`'s first round, on a Xeon VM with 32 cores.

## Routes, not a bridge

A real NIC frees a packet once it is on the wire. Over veth and a bridge the packet stays charged to its socket until it is delivered, so TCP Small Queues
and a UDP send buffer would hold a sender back by the *switch's* queue, and an incast would be gentler than on any real network. The kernel's IP input
takes a packet off its socket. So the switches route, which also gives ECMP for nothing. That is from reading the kernel; the bridge was not built. Two tests
in `lab/runner/src/kernel` pin the result: one sender is held to its link and loses nothing, and four overflow the port.

## How much a port may send at once, and the shape of its classes

HTB sleeps on a timer until it has tokens, and loses whatever the timer is late by beyond its burst. Too small a burst loses goodput; too large a one
passes a queue that a wire would have held, and flatters pacing.

The obvious port is eight classes that borrow from one parent (9f8d568). But a 64 KB batch leaves whole and puts the parent 52 us in debt, which a short
packet of any priority must then wait out. A real port makes it wait for one packet, 1.2 us. So in the second form (025e0dc) the classes are a chain, in which each
priority borrows from a class that only it and the higher ones are charged to.

Lanebreak on tuned hosts, which have the least noise of their own. Microseconds; two runs each, in turn.

| Classes | Burst | Gbit/s | Quiet P50 | Flood P50 | Flood P99 |
|---|---|---|---|---|---|
| chain | 10 us | 5.75, 5.63 | 133, 142 | 335, 339 | 965, 990 |
| chain | 50 us | 9.20, 9.09 | 111, 106 | 220, 244 | 926, 656 |
| **chain** | **100 us** | **9.29, 9.31** | 98, 136 | 198, 244 | 571, 587 |
| chain | 200 us | 9.29, 9.31 | 101, 175 | 209, 280 | 622, 747 |
| one parent | 50 us | 9.11, 9.20 | 98, 89 | 225, 215 | 696, 598 |
| one parent | 200 us | 9.29, 9.30 | 107, 100 | 232, 239 | 597, 585 |

100 us is the least burst tried that costs no goodput. The chain gains less than I had guessed: at bursts of 100 us or more the flood adds 101 to 107 us to the median,
against 126 to 140 under one parent, and the P99s do not differ beyond their noise. It stays because it is the nearer model, for two lines more.

## What is still unlike a real rack

- **Priorities share no buffer.** HTB has no limit above its leaves. A transport that spreads bulk over several priorities gets more room than TCP, which has one.
- **A batch is one thing to a queue.** HTB's `overhead` is added once for a batch, so the rate is scaled by 1514/1538 instead, which is exact for full packets.
  Drops are counted in batches too, so `switch_drops` is what the hosts sent less what came out.
- **A little reordering.** Whichever core runs a queue also carries its packet onward, so two batches can race. With no drop anywhere, Lanebreak took
  0 to 59 chunks a run for lost, of over a million.
- **The sender pays for the switch, and for waking the receiver.** RPS could move that, at the price of an interrupt between cores. It was not tried.

## Faults without netem

`loss`, `isolate` and `path_loss` are one mechanism: a filter of four classic BPF instructions draws a random number, and redirects the batch to a device that leads nowhere,
whose queue counts it. Classic BPF needs no privilege beyond the namespace, where eBPF would need root. Delay, reordering and corruption have no such form, and are bad input.

## Small sockets

`net.core.rmem_max` belongs to the machine, and the lab must not change it. Shrinking a host's sockets from outside would come after the library had read their size,
and a setting in the library would make the host no longer plain, and miss the rivals. A seccomp filter hands each `setsockopt` of a buffer to a thread that applies the limit,
so the program sees what it would on a machine with that limit.

## It agrees with the hand-made rack

The second version was designed from a bridge and HTB set up by hand. One run each of `lanebreak figures`, with the library at f5c6da4:

| | By hand, medians | This rack |
|---|---|---|
| Lone P50 of Lanebreak, `tcp-dscp` and `tcp-careful`, us | 574, 341, 379 | 605, 419, 475 |
| Their CPU a step, us | 2,890, 1,329, 1,460 | 3,039, 1,254, 1,336 |
| Their flood P99, us | 2,405, 5,963, 1,365 | 1,607, 2,858, 2,270 |
| Shards on busy cores, Lanebreak and TCP, Gbit/s | 3.9, 7.2 | 4.0, 7.1 |
| Beside four CUBIC streams, Gbit/s | 2 to 2.9, 7.6 | 1.9, 6.6 |
| Shards that Lanebreak fails there | 16 to 56% | 61% |

The flood P99s differ most, and single P99s on this VM vary threefold.
