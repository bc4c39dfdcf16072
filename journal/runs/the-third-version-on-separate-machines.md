# The third version on separate machines

## The questions

One machine cannot answer these. There a sender pays for its receiver's network stack, every host has the same clock and speed, and a round trip takes microseconds.
The first release did well on one machine, and carried half of TCP's rate on 200.

1. **The main job from 50 real senders** (52 VMs). The bulk controller is new, and grants in runs of up to 1 MB. Does a step still escape the flood where the bottleneck is a tunnel
   with no priorities and no known rate? The same small cluster tries the mesh and the faults among 51, so that the larger one is not spent on mistakes in the scripts.
2. **What rate does everyone-to-everyone carry among 200, and what do faults cost at 70% of it?**
3. **Does a checkpoint reach 256 hosts in 1.5 times one copy's time?**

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

## Simulated first: 2,400 machines

`lanebreak sim fleet-peak --warm --hosts tuned --no-priorities`, with the same library: 2.6 million calls in 20 ms at 100 Gbit/s, ten incasts on machines with eight endpoints, a hot host, and a rack that dies as the rate doubles.
Whole, Ends, Once and Moves held, and no call failed between healthy hosts. No packet was dropped, though one port reached 954 KB of its 1,000.
