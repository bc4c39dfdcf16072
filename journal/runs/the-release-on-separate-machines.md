# The release on separate machines

VMs at MTU 1500, with round trips of a few milliseconds, no priority queues and no stated rate. One had four cores and the others one each. Their network is a tunnel that uses the VMs' own cores,
and its speed wanders by a factor of two within minutes. TCP was BBR. Each run is `lanebreak host`, judged by `lanebreak merge`, at 7d82c91 unless said, built without link-time optimisation. No run had a wrong byte or a second execution.

## Steps under a pull, on 51

The larger VM runs 100 steps a second, each of 36 calls of 100 to 2,000 B to unevenly chosen servers. Four times it pulls 2 MB from each of the 50 others. Three seeds, in turn. Times are in milliseconds, from a step's issue. **No call failed.**

| | Quiet P50 | Quiet P99 | Flood P50 | Flood P99 | Gbit/s |
|---|---|---|---|---|---|
| Lanebreak | 4.7, 4.9, 5.0 | 9.7, 11.4, 11.8 | 5.7, 6.5, 6.4 | **14.7, 16.5, 13.8** | 1.08, 0.95, 0.85 |
| `tcp-dscp` | 4.5, 4.6, 4.7 | 12.7, 8.0, 8.8 | 95, 107, 124 | 281, 168, 292 | 1.37, 1.15, 1.10 |
| `tcp-careful` | 4.5, 4.7, 4.6 | 10.8, 8.6, 11.5 | 4.9, 5.0, 5.1 | 10.1, 11.6, 10.9 | 0.62, 0.59, 0.59 |
| *A busy loop on every core* | | | | | |
| Lanebreak | 9.2, **94, 105** | 27, **300, 399** | 19, 311, 312 | **289, 539, 812** | 0.61, 0.63, 0.58 |
| `tcp-dscp` | 9.3, 9.4, 9.0 | 30, 26, 28 | 114, 164, 106 | 258, 543, 285 | 0.87, 0.85, 0.81 |

On idle hosts the flood P99 is 1.52, 1.45 and 1.17 times the quiet one, where the aim is 1.5. Before [ambient delay](../decisions/ambient-delay.md) it was 62 to 247 ms. Goodput is 0.77 to 0.83 of TCP's, where the aim is 0.9.

**On busy hosts the caller's window shuts in the first flood, and does not open again.** In one run a quiet step took 5 to 10 ms before that flood and about 100 ms in the quiet phases after it, of which 94 passed before its requests reached their servers.
Earlier commits did not show it in a dozen runs (flood P99s of 34 to 228 ms, and a quiet median of 7 to 8), but the machines also grew slower in between, and no earlier commit was run again. We did not find the trigger.

| Tried | Result |
|---|---|
| A margin of a quarter of a round trip while time is short, as those commits had | The same: quiet medians of 22, 103 and 167 ms |
| Our guess was that a stray loss sets the short target, which then holds while the window binds. So: only a tenth of answers lost sets it | `long_messages_that_short_calls_shut_out` stalls for 400.9 ms, over its limit. Not run on the VMs |
| It holds only after a tenth were lost | `callers_that_fill_a_link` fails, and the VMs are the same: 113 ms |

None was kept. The window grows by one a round trip and lets go only when its backlog is empty, so any target under the path's usual delay is a stable state. That wants a change of principle, such as an ambient delay for short calls too.

## Everyone to everyone, on 200

Steps of 12 calls of 100 B between random hosts, at full rate from the start, for five seconds. One run each. Times are in milliseconds.

| Calls a second a host | Lanebreak P50 | P99 | Failed | `tcp-dscp` P50 | P99 | Failed |
|---|---|---|---|---|---|---|
| 600 | 4.8 | 249 | 0 | | | |
| 600, cold | 4.8 | 495 | 0 | 4.4 | 260 | 0 |
| 900, cold | 5.5 | 252 | 0 | | | |
| 600, a third stopped for 0.8 s | 6.0 | 890 | **1,193** | 5.6 | 1,020 | 0 |
| 900, likewise | 17 | 922 | **1,404** | | | |
| 1,000 | 5.3 | 1,842 | **8,185** | | | |
| *At ade4e31* | | | | | | |
| 1,000 | 6.1 | 1,115 | **2,447** | 18 | 513 | 0 |
| 1,500 | 213 | 1,350 | **3,792** | 118 | 636 | 0 |
| 2,000 | 391 | 1,437 | **11,234** | 340 | 1,189 | 1 |

So the highest rate without errors is 900, against TCP's 1,500. After the stop, the P90 of steps was as before within 0.7 s at 600, as TCP's nearly was, and within 2.2 s at 900.
Every call that was shed in the two stopped runs, and most at 1,000, came from one VM, which we take to have been slower than the rest.
**From 1,000 up, some calls were seen to end after 2.01 to 2.07 s**, which breaks the second promise. TCP's did at 2,000. Hosts were then short of their one core, and the time includes the wait for Tokio to run the caller's task.

On 51 VMs TCP carried 3,000 calls a second a host with a P99 of 311 ms, where we shed 1.5% and had 1,655. We send 1.9 packets a call there. We infer that TCP puts several calls in a packet once it falls behind.

**A restart of all, in turn**, was a poor trial. Hosts were killed 20 ms apart, and each took about a second to read the trace again, so a quarter were down at once and 30,926 calls ended unknown. Whole and Once were kept.
The judge called 12 calls hung: they were the trace's last, at a host that had not come back before the trace ended, and were never issued.

## The swarm

A million seeds, 250,000 each from 210000000, 10010000000, 20010000000 and 30010000000, built without overflow checks. None broke Whole, Ends or Once.
Seventeen failed, all with a call that may not be "not executed", which is the mark of [a suspect that returns behind a cut path](../decisions/many-paths.md). [Twelve such seeds](../decisions/many-paths.md#traced-for-the-release) were traced later, and one with another cause was found.

## On one Xeon, at 95f0df7

`lanebreak figures default --quick --runs 7 --seed 601`, and three runs of the others, on the kernel rack. Medians, in microseconds. No call failed.

| | Lone P50 | Quiet P50 | Quiet P99 | Flood P99 (range) | Gbit/s | CPU a step |
|---|---|---|---|---|---|---|
| Lanebreak | 508 | 416 | 1,078 | 1,213 (1,136 to 1,363) | 9.16 | 1,263 |
| `tcp-dscp` | 437 | 439 | 878 | 3,054 (2,191 to 13,782) | 9.13 | 1,357 |
| `tcp-careful` | 450 | 415 | 898 | 1,266 (1,119 to 1,494) | 8.70 | 1,336 |
| `fifo`: Lanebreak | 432 | 458 | 1,083 | 1,401 (1,180 to 1,561) | 9.19 | 1,245 |
| `tcp-dscp` | 465 | 440 | 942 | 9,961 (6,498 to 12,037) | 9.10 | 1,383 |
| `push`: Lanebreak | 433 | 481 | 1,125 | 1,875 (1,255 to 2,319) | 8.76 | 1,441 |
| `tcp-careful` | 405 | 423 | 790 | 1,654 (1,525 to 1,821) | 8.35 | 1,360 |
| `busy`: Lanebreak | 372 | 498 | 8,637 | 13,779 (13,268 to 15,189) | 6.43 | 1,039 |
| `tcp-dscp` | 426 | 885 | 8,296 | 9,629 (8,451 to 10,002) | 7.08 | 897 |

`relapse` in the lab, three seeds: no call failed, service was back in 0.6 s, and a call cost 2.25 packets.

The black box (`--seconds 10 --seed 501`) ran its scenes and nine layers before its time was up, and not `python`, `grpc` or `cache`. Two rules broke. In `paths`, 398 calls failed needlessly, of which those that we read were shed.
In `tuned-overload` two floods of three finished 13 of 18 and 16 of 21, under the 85% that is asked. `overload` finished 19 of 21, 19 of 18 and 22 of 18.
