# What 51 machines showed of both controllers

The question was why calls between healthy hosts fail during faults. The VMs were like [the earlier ones](the-third-version-on-separate-machines.md#the-machines), but slower: the hypervisor took a quarter of their time,
and both transports failed calls at 4,000 a second a host. The library was that of d6b6849f. b028c4e3 prints the express windows, and 79f2edc4 has the pacer's switches. Each figure is of one run.

## Calls between healthy hosts

In the traces that we read, they were shed with a step that waited for one peer's window. Up to 3,000 calls stood behind a window of one to three. Two faults made windows so small.

1. **One burst of loss latched a peer's window tight.** Three lost packets passed for an overflow. No more were lost for five seconds, but a wait of over 0.15 s renews the tight target, and the host's own 40 ms of delay was over it.
   That caller shed 6,132 calls in a run in which it lost ten packets. No host had been harmed.
2. **A restarted caller had no usual rate.** Others kept a slow peer's queue at 200 to 400 ms, since no delay holds a window under its usual rate. They had about 45 slots each, and the newcomer two or three.

| `machines-mesh-51`, a third hit | Scale | Failed | Between healthy hosts | Back in, s |
|---|---|---|---|---|
| Frozen for 1 s | 1.5 | 0 | 0 | 0.8 |
| The same over `tcp-dscp` | 1.5 | 291 | 0 | 1.1 |
| Killed together | 1.5 | 84 | 0 | 0 |
| Killed in turn | 1.5 | 164 | 0 | 0.2 |
| Frozen | 1.8 | 1,002 | 560 | 0 |
| Frozen | 2.8 | 35,676 | 553 | never |
| The same over `tcp-dscp` | 2.8 | 66,806 | 12,888 | never |

At 2.8 one VM could not carry its load even before the fault, over either transport. At 1.8, nine failures in ten were of one host that hardly ran for a second, five seconds after the fault.

## The main job had become as slow as TCP's

We ran it only to try the scripts. **A step's median in the flood was 146 ms, and its P99 621.** At 2bd143c3 they had been 8 and 31.
The cause was the margin for jitter, which an earlier cluster had suggested, and which had not run on VMs in the form that landed.

Each interval's median delay stayed at 2 ms, while its longest grew to 300 ms. **Our first guess was wrong:** that one slow sender, with a deep buffer, soaked up all credit. A rule that cut each flow's window for its own standing delay changed nothing on idle cores.
The longest delay was nearly the wave's age. So we think that the receiver's tunnel, once saturated, starves some senders for a whole wave. The pacer takes the lesser of two delays, and so hardly saw them, but their spread counted as jitter and widened the margin.

| The margin for jitter is at most | Idle: flood P50, ms | P99 | Gbit/s | Busy cores: P50 | P99 | Gbit/s |
|---|---|---|---|---|---|---|
| 4 times the longer of the round trip and the lateness, as it was | 195, 218 | 445, 511 | 1.68, 1.52 | 29* | 340* | 1.00* |
| That, with a rule for each flow's delay | 162, 159 | 448, 383 | 1.53, 1.69 | 14, 15 | 118, 130 | 0.90, 0.94 |
| 2 round trips, with that rule | 56 | 204 | 1.46 | | | |
| Once the longer | 13 | 141 | 1.50 | 14 | 108 | 1.20 |
| **Half of the longer** | 6.8, 7.3 | 28, 141 | 1.21, 1.16 | 11 | 38 | 0.85 |
| Nothing | 6.4, 5.7 | 25, 26 | 1.01, 1.07 | 10 | 44 | 0.75 |
| Nothing, and no booking ahead | 5.1 | 27 | 0.96 | 9.2 | 59 | 0.64 |
| 694d3396 | 7.5 | 46 | 1.15 | | | |
| `tcp-dscp` | 191 | 494 | 1.00 | 189 | 378 | 0.89 |

The starred run had the whole trace, and the others five waves. The second run at a half had a quiet P99 of 43 ms, for the usual 9, so something else disturbed it.
With the wide margin, it did not help to drop the repeated startup (P99 351), startup's ambient delay (445), or the undoing of vain cuts (1,171, disturbed).

## A checkpoint during steps

Links were capped at 100 Mbit/s, and each host made five steps a second from another process. A quiet step's P50 was 8 ms, and its P99 26.

| | One copy, s | Median host | Last | Step P50, ms | P99 |
|---|---|---|---|---|---|
| 500 MB | 59.7 | 82 | 107 | 99 | 184 |
| 100 MB | 12.8 | 17.3 | 20.7 | 98 | 189 |
| A margin of half, with the rule for each flow | | 19.5 | 24.4 | 70 | 508 |
| No margin for jitter | | 20.6 | over 30 | 62 | 246 |
| No ambient delay either | | 29.0 | over 30 | 36 | 284 |

No setting came near the aim of 1.5 times the quiet P99. At this rate the least credit of one receiver, 64 KB, is 5 ms of a sender's link, each host has several receivers, and a step waits for the worst of 12 hosts' queues.
So we give the main job its narrow margin, at the price of about an eighth of a checkpoint's time on such links.

## A second cluster

Two questions were left for another 51 VMs. Do the two windows' mends hold there? And do longer waits for company (rule W9) raise the mesh's limit? One machine cannot judge that, since its calls cost cache misses, and a VM's cost packets.

The mesh had 4,500 calls a second a host, three times in turn. 1087274c has the mends and the switches.

| | Failed | Step P50, ms | Packets a call |
|---|---|---|---|
| Before the mends | 1,049; 53,101; 936 | 110, 104, 84 | 1.56 |
| **With them** | 0; 0; 23,432 | 67, 76, 86 | 1.59 |
| Requests of up to 2,800 B wait too | 12,565; 0; 8 | 117, 94, 89 | 1.56 |
| That, for twice as long | 10; 2,621; 742 | 75, 115, 110 | 1.55 |
| TCP | 106; 578; 5,624 | 178, 236, 277 | 6.2 |

Longer waits spare 2% of the packets and lengthen the median, so they were not kept. The gain that they seemed to bring among 200 VMs may have been drift.
Counts of failures are very noisy here. By mistake we first ran the unmended build eight times at 5,000 under different names, and it failed from 0 to 76,508 calls. So these runs do not prove the mends, whose tests do.

Nearly all of the 23,432 were shed by two VMs that the hypervisor stopped for 200 to 700 ms at a time. Early in the run a few delayed answers cut their shared windows from 1,024 to about 50, and thousands of calls then queued.
