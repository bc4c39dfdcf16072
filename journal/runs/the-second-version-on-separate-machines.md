# The second version on separate machines

51 VMs at MTU 1500, with round trips of a few milliseconds, no priority queues and no stated rate. One had four cores and the others one each.
Their network is a tunnel that uses the VMs' own cores, and its speed wanders between about 1 and 2 Gbit/s. Each row is one run of `lanebreak host --warm`, judged by `lanebreak merge`.
Whole, Ends and Once were kept in every run of the later build.

## Steps under a pull

The larger VM runs 100 steps a second, each of 36 calls of 100 to 2,000 B to unevenly chosen servers. Four times it pulls 3 MB from each of the 50 others. Times are in milliseconds, from a step's issue.

| | Quiet P50 | Quiet P99 | Flood P50 | Flood P99 | Gbit/s | Failed |
|---|---|---|---|---|---|---|
| Lanebreak, 3059118 | 4.5 | 11.7 | 5.5 | 62 | 1.22 | 0 |
| `tcp-dscp` | 5.0 | 12.5 | 95 | 162 | 1.47 | 0 |
| `tcp-careful` | 3.2 | 9.3 | 3.7 | **9.6** | 1.15 | 0 |
| Lanebreak, with a busy loop on every core | 5.7 | 17.4 | 34 | 264 | 1.01 | 0 |
| `tcp-dscp`, likewise | 5.1 | 30.4 | 163 | 363 | 1.23 | 0 |
| *Twenty minutes earlier* | | | | | | |
| Lanebreak, 7b02953 | 3.9 | 9.6 | 23 | 154 | 1.89 | 0 |
| `tcp-dscp` | 4.1 | 12.1 | 118 | 231 | 1.56 | 0 |
| Lanebreak, busy | 7.1 | 18.7 | 11 | 51 | 0.72 | **7** |
| `tcp-dscp`, busy | 5.8 | 21.8 | 148 | 340 | 1.25 | 0 |

**The careful TCP user wins here**, with two transfers at a time and 128 KB of buffer for each. That is a fixed cap on what is in flight, and it happens to suit this network.
Ours is learned from delay. We did not trace the tail, but the likely cause is by design: when jitter makes trimming look vain, or a message is short of time, the windows alone decide, and they
fill a deep buffer. The busy rows show that trade. The earlier build kept a short queue and failed seven shards; the later one fails none and queues for longer.
A cap that stays near the path's own capacity even then is the next thing to try.

## Everyone to everyone

Steps of 12 calls of 100 B between random hosts, at a rate that rises evenly over six seconds to the figure given. No call failed in any run.

| Calls a second a host | Lanebreak P50 | P99 | `tcp-dscp` P50 | P99 |
|---|---|---|---|---|
| 1,200 | 3.5 | 24 | 3.9 | 41 |
| 2,400 | 28 | 255 | 39 | 137 |
| 1,200, with a third of the hosts stopped for 0.8 s | 4.0 | 830 | 4.7 | 897 |
| The same at 3059118 | 4.9 | 801 | | |

The first three are of 7b02953. The stop came after two seconds, at a third of the final rate, so it is a mild test of recovery. The highest rate without errors was not reached by either transport.
