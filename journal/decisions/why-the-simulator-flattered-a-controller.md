# Why the simulator flattered a controller

## The problem

An earlier prototype of the bulk lane's controller, with timed grants and a forced drain, beat the first release in the simulator and lost to it on real processes.
With eight endpoints behind one port of 2 Gbit/s, the simulator had it drop 2% of its packets. The kernel rack had it drop 44 to 48%. No controller could be designed in a simulator that was so far off.

All real figures here are from ten cores of an EPYC VM whose other cores were busy, one quick run each: `lanebreak figures NAME --quick --scale 1`.

## Each suspect alone

The percentage of packets that the prototype dropped, on one seed.

| The simulator, with | `pullers-2` | `pullers-10` |
|---|---|---|
| nothing added | 2.0 | 0.1 |
| ports that carry and drop a batch whole, as HTB does | 0.9 | 0.15 |
| 2% of wakings late by 0.3 to 4 ms, on the old ports | 1.7 | 3.1 |
| **both** | **41** | **27** |
| whole batches, and only 0.5% late | 0.8 | 26 |
| whole batches, and 2% late by at most 1 ms | 0.4 | 14 |
| whole batches, and 10% late at the senders alone | 40 | 27 |
| whole batches, and 10% late at the receivers alone | 0.7 | 29 |
| whole batches, and a running thread loses its core for 0.3 to 4 ms, 100 times a second | 1.2 | 32 |
| whole batches, and all work three times as slow | 0.3 | 0.04 |
| *real processes* | *44* | *18* |

**It takes two things at once**, and late senders matter most. The outcome has two states: a small dose changes nothing, and a larger one leaves the port full for the whole wave.
We guess that the prototype learns the queue of late senders' bursts as ambient delay, and the loss of whole batches as usual loss. We did not trace that.

We had expected whole batches to be the answer by themselves, since a grant is then lost whole and delay comes in lumps of 260 us. They were not. Nor was the cost of processor time, which explains the other rows instead.

## What real threads do

`perf sched record` during `pullers-2` gave 74,211 stretches of a bulk thread, from a waking to the next sleep. This is all the time in each for which it waited for a core, in microseconds.

| | P10 | P50 | P90 | P98 | P99 | P99.9 | most |
|---|---|---|---|---|---|---|---|
| Measured | 15 | 54 | 307 | 921 | 1,365 | 11,188 | 41,582 |
| The simulator's wakings, from an idle machine | 38 | 57 | 100 | | 168 | 730 | 4,000 |

The median was right, and the tail was 8 to 15 times too short. Twenty processes shared the ten cores, as the pods of a node do.

Real hosts also used 2.3 to 4.3 times the processor time of simulated ones with late wakings, in seven experiments. In a profile of `neighbour` the cipher was 5% of the bulk threads' time.
System calls were 72%, mostly sends, which on veth also do the switching and wake the receiver.

## What was built

Two keys of the topology, both off by default, so that every test and every seed keeps its meaning. With them off, 145 of the scoreboard's loads gave the same cards as before, to the last digit.

- `kernel_ports`: a token bucket with a buffer for each priority, which passes or drops a batch whole. Neighbours' TCP sends batches too.
- `crowded_cores`: the measured table for wakings, and all work 3.5 times as slow.

We considered making hosts share simulated cores, from which the tail would follow by itself. That needs a model of the kernel's balancing, and a table was enough.

## Against real processes

The simulator's figures are ranges over three seeds, from `figures NAME --simulated --quick`. The factor 3.5 and the table come from these same experiments, so this is a fit and no prediction.
The one exception is `pullers-2-known`, which had no part in choosing them.

| Experiment | Figure | First release: real | simulated before | now | Prototype: real | simulated before | now |
|---|---|---|---|---|---|---|---|
| `pullers-2` | dropped, % | 33 | 27 | 27 to 30 | 44 | 2.0 | 29 to 34 |
| `pullers-2-known` | dropped, % | | | 19 to 22 | 3.7 | 1.3 | 3.2 to 8.5 |
| `pullers-10` | dropped, % | 1.8 | 5.3 | 4.9 to 5.2 | 18 | 0.1 | 29 to 38 |
| `neighbour` | failed of 100 | 12 | 0 | 16 to 36 | 0 | 0 | 0 |
| | the neighbours' Gbit/s | 6.1 | 2.9 | 6.4 to 7.1 | 4.8 | 3.7 | 2.3 to 3.7 |
| `busy-shards` | failed of 100 | 13 | 0 | 0 to 4 | 7 | 0 | 3 to 11 |
| | Gbit/s | 3.7 | about 7 | 3.6 to 3.8 | 3.7 | about 6 | 3.4 to 3.6 |
| `starve-plain` | failed | 13,069 | 0 | 1,600 to 3,100 | 18,310 | 0 | 1,500 to 2,900 |
| `pages-3` | median page, ms | 565 | 25 | 390 to 450 | 1,473 | 29 | 700 to 760 |
| | failed | 0 | 0 | 0 | 9,626 | 0 | **0** |
| `quota` | failed | 38,688 | 0 | 32,000 to 40,000 | | | 29,000 to 38,000 |

The scoreboard now ranks the two as real processes do, on held-out seeds of drawn loads, half of which have the two keys. The prototype has twice the drops at shared ports, seven times with late threads,
and 19% more goodput beside TCP. On 32 real cores it had been found to have twenty times the drops on busy cores, and 10% more goodput beside TCP.

## What still differs

- **A collapse under small messages is too mild.** The prototype's pages are slower in the simulator, as they should be, but none fails, and `starve-plain` fails an eighth as many calls. In a profile of the real collapse, the receiver's bulk threads spent 31% of their time in sends,
  most of them lone grants for waiting pages, and 11% in the scheduler, which costs nothing in the simulator. The cipher had 3%. A cost for the scheduler's work is the next thing to model.
- Beside neighbours the simulator drops 12% where the kernel drops 4%. Its CUBIC has no HyStart, pacing or small queues.
- Crowded cores are a busy machine. On 32 idle cores the first release fails nothing in `busy-shards` or `starve-plain`, and its step P99 in `pullers-10` is 6 ms, where the simulator has 25 to 37.
- A hardware switch drops packet by packet, like the default port. There a full port loses short calls too: in `pullers-2` the first release's median step takes 377 ms on such a port, and 70 to 80 on the kernel's. On the real kernel rack it took 5 to 83. Both kinds matter, so the scoreboard has both.
