# The third version on separate machines

## The questions

One machine cannot answer these. There a sender pays for its receiver's network stack, every host has the same clock and speed, and a round trip takes microseconds.
The first release did well on one machine, and carried half of TCP's rate on 200.

1. **The main job from 50 real senders** (52 VMs). The bulk controller is new, and grants in runs of up to 1 MB. Does a step still escape the flood where the bottleneck is a tunnel
   with no priorities and no known rate? The same small cluster tries the mesh and the faults among 51, so that the larger one is not spent on mistakes in the scripts.
2. **What rate does everyone-to-everyone carry among 200, and what do faults cost at 70% of it?**
3. **Does a checkpoint reach 256 hosts in 1.5 times one copy's time?**
4. The first answer raised another: **why does bulk get only 0.56 of TCP's goodput on busy VMs** (51 VMs)? One machine gives 0.8 on busy cores, and the simulator fills the link. Our guess is that the tunnel's own late thread passes for a queue.

## The machines

VMs with one core, and one with four that receives the main job's shards. MTU 1500, round trips of about 3 ms, no priority queues and no stated rate. TCP is BBR in `lanebreak host`, and CUBIC in `lanebreak mesh`.
Their network is a tunnel, whose process shares the VM's core and takes half of it in a busy mesh. So a host's bottleneck is its own packets a second, in and out together.
The hypervisor took up to 35% of some VMs' time. Speeds wander between runs, and between VMs by up to a factor of two.

## 52 VMs, with the library of 2bd143c3

No run had a wrong byte or a second execution.

**The main job** (`machines-main`, seeds 901 and 902, in turn). Times are in milliseconds. No call failed.

| | Quiet P50 | Quiet P99 | Flood P50 | Flood P99 | Gbit/s | CPU a quiet step |
|---|---|---|---|---|---|---|
| 2bd143c3 | 5.4, 5.2 | 29, 22 | 7.7, 7.5 | 31, 56 | 1.30, 1.30 | 9.0, 9.3 |
| 694d3396 | 4.2, 5.2 | 12, 22 | 6.0, 6.8 | 23, 72 | 1.89, 1.51 | 14.8, 15.7 |
| `tcp-dscp` | 5.0, 4.3 | 17, 17 | 73, 78 | 158, 222 | 1.55, 1.54 | 6.3, 6.2 |
| *A busy loop on every core* | | | | | | |
| 2bd143c3 | 8.8, 7.0 | 41, 28 | 14.6, 13.0 | 103, 60 | 0.75, 0.78 | 6.8, 6.8 |
| 694d3396 (902 only) | 6.0 | 39 | 8.5 | 61 | 0.81 | 10.7 |
| `tcp-dscp` | 6.1, 5.5 | 63, 33 | 121, 149 | 261, 322 | 1.23, 1.50 | 4.4, 4.3 |

So the new core had cut a quiet step's processor time by two fifths, and gained nothing else here. Its goodput was 0.84 of TCP's, and 0.56 on busy cores.

**The mesh among 51** (steps of 12, `--skew 0.25`, 6 s, one run each).

| Calls a second a host | Lanebreak P50, ms | P99 | Failed | Packets a call | TCP P50 | P99 | Failed |
|---|---|---|---|---|---|---|---|
| 2,000 | 12 | 160 | 0 | 2.09 | 29 | 150 | 0 |
| 3,000 | 69 | 458 | 0 | 2.00 | | | |
| 4,000 | 146 | 916 | 0 | 1.81 | 95 | 465 | 0 |
| 5,000 | 195 | 1,817 | **2,597** | 1.65 | 144 | 1,067 | 0 |
| 7,000 | | | | | 1,355 | 3,022 | **46,813** |

Of our 2,597, the slowest VM had made 2,564. Its median step took 1,772 ms, and 329 over TCP, while calls *to* it went on. Its window yields to a queue that it does not make: the others' requests, and its own answers.
At 2,000 calls a second, a thousand calls had 26 retransmissions, 28 probes and 7 changes of path, for 0.8 lost packets. Late threads still passed for losses.

**Faults among 51**, at 2,000 calls a second a host (`machines-mesh-51 --scale 2`, 1.43 million calls). A third of the hosts are hit.

| | Calls that failed | Between healthy hosts | Back in, ms |
|---|---|---|---|
| Killed in turn over 3 s, each restarted at once | 6 | 0 | 600 |
| The same over `tcp-dscp`, which does not dial again for a call | 8,587 | 0 | 300 |
| Killed together, and restarted a second later | 18 | 0 | 800 |

The watermarks work between machines: of some 35,000 calls that were sent to dead hosts, all but 18 ran at the successors.

## 51 VMs: why bulk was slow

b09f8955 prints the controller's state at each interval, and has the switches. The load was five of the main job's waves, 1.7 s apart.
The guess held. The delays of successive grants differed by 1 to 3 ms, and the target's margin was 0.6 ms. So the gain jumped between 0.5 and 1.25, and what arrived stayed below the estimated rate.

| Gbit/s, each run | Idle | Busy cores | Flood P99 on busy cores, ms |
|---|---|---|---|
| As it was | 1.12, 1.12, 1.26 | 0.66, 0.71, 0.77 | 60, 87, 109 |
| A margin of at least 3 ms | 1.51 | 0.74 | 111 |
| At least 8 ms | | 0.78 | 126 |
| At least the jitter, as RFC 3550 measures it, up to 4 base round trips | 1.40, 0.47* | 0.79, 0.84 | 89, 143 |
| The same, up to 1 | 0.98*, 0.70* | | |
| Twice the jitter, up to 4 | 1.66 | **0.86, 0.88, 0.90** | 62, 71, 68 |
| `tcp-dscp` | 1.10*, 1.18, 1.30 | 0.92, 0.95, 1.10 | 519, 259, 240 |

In the starred runs the quiet P99 was 57 to 273 ms too, so something else disturbed the VMs. They say little.
With 8 ms, the startup that is repeated while time is short took our own queue for ambient delay, which rose from 5 to 42 ms.
The slowest steps came in bunches that ended at one instant, after all their requests had run on time. We take those for stalls of one tunnel connection, but did not trace them.

## 201 VMs, at 40943546

By then a late thread was no loss, and a backlog was served peer by peer. Each figure is of one run.

**The mesh among 200** (steps of 12, `--skew 0.25`, 6 s). *Late* calls succeeded, but over two seconds after they were due.

| Calls a second a host | Lanebreak P50, ms | P99 | Failed; late | TCP P50 | P99 | Failed; late |
|---|---|---|---|---|---|---|
| 1,000 | 5.1 | 150 | 0 | 7.2 | 96 | 0 |
| 2,000 | 30 | 302 | 0 | 99 | 521 | 0 |
| 2,500 (ours at 9ccad886, no switch) | 51 | 579 | 0 | 306 | 2,005 | **8,623; 35,988** |
| 3,000 | 80 | 1,917 | **39,644; 2,334** | 507 | 2,064 | **7,147; 55,272** |

So we carry 2,500 and TCP 2,000, in steps too coarse to say more than that the ratio lies between 1 and 1.5. The first release carried half of TCP's rate. Retransmissions fell from 26 in a thousand calls to 3.
At 3,000 every failed call of ours had been made by one of four VMs, whose tunnels lost 3% of their packets. Every call to those four succeeded. TCP's failures were spread over all callers.

| Tried at 3,000 (9ccad886) | Failed |
|---|---|
| As it is | 41,990 |
| Requests of up to 2,800 B wait for each other (rule W9), not only those of half a packet | 25,981 |
| That, for half of the queue and up to 300 ms | 21,215 |
| Windows that never go under 2,000 | 31,612, and now at every caller |
| All three | 12,389, all at one VM |

The runs were made in this order, and the VMs' speed drifts, so the falling figures may flatter the later rows.

**Faults**, at 1,400 calls a second a host, which is 70% of TCP's rate (`machines-mesh-200 --scale 1.4`, 3.92 million calls). A third of the hosts are hit. **Whole and Once held in every run.**

| | Failed | Of those, between healthy hosts | Ended after over 2 s | Back in, s |
|---|---|---|---|---|
| Frozen for 1 s | 496 | **22** | 0 | 0.8 |
| `tcp-dscp` | 480 | 0 | 24 | 1.1 |
| Killed, and down for about 1.5 s | 6,882 | **10** | 0 | **2.7** |
| `tcp-dscp` | 90,859 | 0 | 48 | 1.5 |
| Killed in turn over 3 s, each down for about 1 s | 2,021 | 0 | **252** | **1.9** |
| `tcp-dscp` | 69,925 | 0 | 0 | 0.9 |
| Cut off, for up to 4.3 s | 101,963 | **125** | **3,084** | 2.2 |
| `tcp-dscp`, for up to 5.4 s | 403,576 | 0 | 28,884 | over 3.5 |

- The two cuts are not alike: a cut takes seconds to reach all VMs, and to end.
- The lab's TCP fails a call to a dead host at once, and so has no backlog to clear. Ours wait for the successor, and most then run. Each is *back* by its own usual P90, and TCP's is several times as long.
- In the rolling restart, one restarted host failed 1,908 of its own calls, and went on shedding for 2.5 s. **Not traced.**
- The failures between healthy hosts were mostly shed, so they may have shared a step with a call to a host that was hit. Not traced.
- The late ends that we read were at 2.1 to 2.2 s. They include the wait for Tokio to run the caller's task, on one saturated core.

**A checkpoint of 500 MB to all 200**, with every link capped at 100 Mbit/s. One copy alone took 53.6 s, where the link allows about 42.

| | First, s | Median | 95% | Last | Copies that the source sent |
|---|---|---|---|---|---|
| 40943546 | 74 | 94 | 103 | 119 | 1.75 |
| 2e717ed9 | 85 | 92 | 100 | two were stopped at 105 | 1.67 |

Every finished copy had the source's checksum. That is 2.2 times one copy's time, and 2.0 or more, where the aim is 1.5. The steps that were to run meanwhile did not start, by mistakes in our scripts.

## Simulated first: 2,400 machines

`lanebreak sim fleet-peak --warm --hosts tuned --no-priorities`, with the same library: 2.6 million calls in 20 ms at 100 Gbit/s, ten incasts on machines with eight endpoints, a hot host, and a rack that dies as the rate doubles.
Whole, Ends, Once and Moves held, and no call failed between healthy hosts. No packet was dropped, though one port reached 954 KB of its 1,000.

## Two last questions

5. **Why do calls between healthy hosts fail while a third of the fleet is frozen, cut off or killed?** Neither the simulator nor one machine shows it. 51 VMs at 70% of their limit should, with the windows' states printed. [The answer](what-51-machines-showed.md).
6. **What does the final code carry among 256**, with the faults, the main job from 50 of them, and a checkpoint during steps? [The answer](256-machines.md).
