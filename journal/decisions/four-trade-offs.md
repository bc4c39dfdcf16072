# Four trade-offs, each built both ways

One lane or two; a prefix on long messages or none; a fixed budget or a learned one; plain system calls, `sendmmsg` or io_uring.
Commit **3595b18** holds every loser, chosen by `LANEBREAK_TRIAL`, and the script that ran them. The commit after it removes them.

    git checkout 3595b18 && cargo build --release
    scripts/trial default one-lane prefix=0 prefix=4 budget=150000 budget=300000 budget=600000 sendmmsg uring-send uring

Host 0 runs 1,000 steps a second to Zipf-chosen hosts, pulls 10 KB to 1 MB from such hosts 500 times a second, and twice pulls 16 MB from 50
hosts at once. Each cell has three runs, with new traffic each time, on an otherwise idle 32-core AMD EPYC VM. That machine cannot
quite fill 10 Gbit/s through the software switch, which turned out to be instructive. Times are for what starts during a wave.

| Design | Step P99, us | 10 to 100 KB P50, us | Gbit/s | Fullest port, KB |
|---|---|---|---|---|
| default: two lanes, one packet, learned, plain | 1219, 1198, 1037 | 702, 663, 559 | 6.0, 6.7, 7.3 | 272, 314, 418 |
| one thread for both lanes | 1005, 1424, 1213 | 455, 504480, 531 | 7.1, 4.2, 5.6 | 309, 221, 218 |
| no prefix | 1355, 1283, 1089 | 756, 516, 646 | 5.7, 7.4, 6.7 | 227, 318, 293 |
| prefix of 4 packets | 1299, 1069, 997 | 627, 530, 638 | 6.5, 6.8, 6.7 | 344, 312, 262 |
| budget fixed at 150 KB | 1274, 1120, 1043 | 569, 495329, 429 | 4.6, 5 errors, 4.8 | 113, 103, 114 |
| 300 KB | 1135, 1127, 967 | 490, 585, 535 | 6.7, 5.8, 6.0 | 231, 189, 209 |
| 600 KB | 807, 984, 1041 | 546, 814, 728 | 8.0, 7.2, 7.5 | 582, 535, 433 |
| `sendmmsg` | 1049, 964, 1015 | 560, 486, 571 | 6.7, 7.4, 6.8 | 295, 491, 381 |
| io_uring to send | 1013, 937, 1017 | 443, 583, 541 | 7.5, 6.7, 7.1 | 342, 286, 390 |
| io_uring both ways (multishot receive) | 1044, 1817, 1033 | 679, 722, 587 | 5.8, 6.0, 6.9 | 215, 235, 341 |

The spread between runs of one design is as large as most differences between designs. Only these stand out.

## Two lanes

One thread lost a sixth of the goodput in the median, and in two runs of three the mid-size pulls' P99 was near a second or over it. The step's P99 did not
show it: a step already spends hundreds of microseconds in its caller's express thread, and one batch of bulk is small beside that. The trial kept two
sockets, and did not time single short calls, where the measurements that led to two lanes had found the difference (6 to 7 times the unloaded median against 3 to 5).
**Two lanes stay.**

## The prefix

No difference. A prefix shorter than the message saves no round trip, so this is as it should be. **One packet stays**, since
the announcement has to be a packet anyway, and `Tuning::prefix_packets` lets a receiver choose. With none, thousands of long
messages announced at once would load the port less; that was not measured. (It [was later](stalls-without-faults.md#a-port-full-of-what-cannot-leave), and the prefix is now 64 bytes.)

## The budget

The best fixed value for this one machine, 600 KB, beat the learned budget by about 0.8 Gbit/s, because it ignores the ECN marks that
a late switch thread causes. But it queues over half a port, so two endpoints behind one port would overflow it, and 150 KB, the textbook
value for this link, failed calls. No constant suits both 100 Mbit/s and 400 Gbit/s. **The learned budget stays.**

A wrong guess followed. If 600 KB is better on slow hosts, let the ceiling rise by 200 KB while no standing delay shows (77ac596). Goodput in
`incast` was 7.2, 7.6 and 7.6 Gbit/s against 7.4, 7.8 and 7.5 without, and simulated `mixed` came within 10 KB of a full port. It was taken out again.

What helped was to see that one pair of hosts uses one thread in each switch, and one sender's core. In `overload`, on the same kind of machine:

| | Gbit/s | credit reclaimed |
|---|---|---|
| three quarters of the budget to the first sender, one switch thread | 6.4, 8.3, 7.8 | 223, 209, 203 |
| the same, more switch threads | 8.5, 8.4, 7.2 | 182, 203, 147 |
| two fifths to each sender, more switch threads | 8.0, 8.8, 8.5 | 64, 54, 35 |
| two bulk threads at the receiver instead | 8.1, 8.0, 8.2 | 177, 202, 216 |

So one shard among a crowd now gets at most half of the budget.

## System calls

| `lanebreak bench`, three runs | Round trip, us | k calls/s | One 64 MB message, Gbit/s |
|---|---|---|---|
| `sendmsg` and `recvmmsg`, with GSO and GRO | 15.7, 14.2, 14.2 | 119, 154, 152 | 11.0, 13.1, 10.9 |
| `sendmmsg` | 14.3, 15.8, 13.2 | 169, 168, 133 | 9.9, 11.6, 10.7 |
| io_uring to send | 13.5, 15.4, 16.1 | 167, 148, 160 | 12.8, 13.3, 10.4 |
| io_uring both ways | 19.7, 19.6, 21.0 | 141, 119, 140 | 11.1, 12.7, 13.2 |

Receiving through io_uring added 5 us to a round trip. Batching sends, either way, may be worth a tenth of the call rate and of the step's P99, but that
is inside this machine's noise, and it needs more unsafe code and a path for partial failure. Entering the kernel is a small part of a send: the rest is the
network stack, which batching does not shorten. **Plain calls stay.** `sendmmsg` is the first thing to measure again on a quieter machine.
