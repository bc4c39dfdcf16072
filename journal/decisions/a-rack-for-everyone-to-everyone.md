# A rack for everyone to everyone

## The problem

With 120 polling hosts all busy, the switches' express threads fell 80 to 330 ms behind at 70,000 calls a second. So the lab could not
tell a transport's collapse from its own. The aim: 150,000 short calls a second among 120 plain hosts in three racks, on 32 cores, with
the switches' P99 lag under 500 us. A quicker switch must not hide the relapse, and must not slow the incast.

The load below is the `relapse` scenario's (steps of 12 calls of 100 B, from and to random hosts, ramping up for 1 s) with no outage and no limit on
packets. Each switch has three express threads, polling on cores of their own. The hosts share 21 cores and keep about 18 busy.
The transport is the first version's, which retransmits without a budget. Everything ran on a 32-core VM.

## What the profile showed

A crossing costs about 8.5 us: 5.6 to 6.7 in `sendmsg`, which runs the receiver's half of the kernel too, and 1.3 in `recvmsg`. Waking the host is
40 to 50% of the send. The model is under a tenth of the whole. 150,000 calls are 520,000 crossings, so nine threads are about half busy.

We had planned `recvmmsg` and `sendmmsg`. They save only the entry to the kernel, a few percent of a crossing, and we did not build them. Nor
more threads: the hosts need the cores. Shared memory between switches would save perhaps a quarter, and is the next thing to try.

## Three causes

**Polling hosts held the cores.** Hosts that sleep, as plain ones do, leave the switches nine.

**The figure counted the warm-up.** The old switch then still reported 2,097 us, in a run whose calls had a P99 of 996 us. Opening 14,280 sessions at once,
before time zero, is some percent of a run's packets, and no call waits for them. Lag now counts from time zero, and the same load showed 114 us.

**One thread stayed saturated while the others idled.** Some runs collapsed, with 60 to 130 ms of lag. Our first guess was that the switch as a whole was too slow.
But in a collapsed run one thread spent 62 to 69% of its time sending, and six of the other eight under 30%. A pair of hosts always meets the same thread, so
the retransmissions that a slow core causes all come back to it.

So threads now take partitions of the flows, and an idle thread takes turns at one that has a backlog. One thread at a time has a partition, which keeps order.

| Partitions a thread | 1 (no helping) | 2 | 4 |
|---|---|---|---|
| Steady, cold, 3 s: P99 lag, us | 98, 114, 98 (and in an earlier hour, 3 runs of 4 collapsed) | 114, 131, 98 | 786, 196, 163 |
| 260,000 a second for 20 ms: P99 lag, us | 134,217, 81, 98 | 229, 327, 131 | |
| 300,000 a second for 40 ms: calls' P99 after the ramp, ms | 1,866, 1,724, 1,122, 1,641 | 158, 382, 7, 263 | |
| The same: dropped by the switches' sockets | 117,000 to 307,000 | 0 to 5,500 | |
| The same: P99 lag, ms | 84 to 101 | 84, 117, 0.4, 117 | |
| `relay_bench`, 100 B in a rack, quiet P50, us | 15.8, 11.6, 13.5 | 15.5, 19.6, 18.5 | |

Helping shortens a collapse and does not prevent one: that surge is more than the hosts can do, too. It also costs a lone call up to 8 us, so the lab turns it on only for a switch with over
20,000 calls a second for each thread. The commit "Let a switch's idle express threads help one that is behind" has it always on.

## Where it stands

| Run | Result |
|---|---|
| 150,000 calls a second for 8 s: warm, cold, cold | P99 lag 131, 196, 65 us. No errors, no drops, 2.05 packets a call |
| `lab relapse --warm` | half of all calls fail, and service never comes back; 9.1 packets a call. Lag is 49 us and the kernel drops nothing, so the limit of 130,000 packets a second is the cause, and not the machine |
| `lab steps --warm`, tuned hosts, before and after; one run each | lone P50 162, 155 us; quiet P99 282, 330 us; flood P99 297, 288 us; 9.29, 9.28 Gbit/s |

## Seventeen ports

A transport that chooses its path by its source port needs the rack to keep both ports. On loopback a switch therefore has 17 ports, reads a packet at the
destination's, and sends it from the source's. Each thread must then watch eight or nine sockets.

| `relay_bench`, 100 B across racks, quiet P50, us | |
|---|---|
| One socket, as before | 25.0, 19.2, 21.4 |
| All sockets behind `epoll` | 30.8, 31.2, 29.3 |
| The lane's first socket read directly, the others behind `epoll` | 30.0, 30.5, 19.1; later 22.7, 25.8, 26.5 |

We took the third. Runs of one binary differ by as much as these rows do, and an earlier pair of runs showed no cost for `epoll` at all. A transport that sends *to* the other ports pays what the second row does.

## Two readings

- `jitter` holds a packet for its own draw, or until the packet before it has gone, and strikes in each direction, as the other faults at a port do.
- A switch's threads report arrivals to its forwarder out of order. One that is reported late counts as having come with the latest. Otherwise a thread that lost its core for 20 ms would have all of its packets dropped by a limit that was never reached.
