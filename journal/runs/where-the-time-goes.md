# Where the time goes

The main job, phase by phase, on one machine and on 51. [`lab/timeline`](../../lab/timeline/README.md) makes the tables, and has the commands.
The library is that of 7394fa42, the first commit whose default is the new lane. Where a cell has three figures, they are three runs in turn, unless it says *half; 90%; last*.

## One machine

An idle VM with 32 cores (AMD EPYC, Linux 6.18), `figures default --quick`: 1,250 steps a second of 36 calls to 12 servers, during pulls of 50 shards of 16 MB at 10 Gbit/s.

| Not traced | Limit | Lanebreak | bcfcbf23 | `tcp-careful` |
|---|---|---|---|---|
| Flood P50, us | 200 | 600; 649; 641 | 690; 692; 714 | 769; 748; 741 |
| **Flood P99** | 200 | **1,413; 1,450; 1,371** | 1,576; 1,482; 1,578 | 3,169; 3,168; 2,734 |
| Quiet P99 | 200 | 1,406; 1,310; 1,441 | 1,362; 1,473; 1,477 | 2,013; 2,110; 1,797 |
| Goodput, Gbit/s | 9.57 | 9.08; 9.06; 9.06 | | 8.96; 8.92; 8.86 |

So the P99 is 0.45 of TCP's, for a goal of 0.33, and seven times the limit. [The suspected regression](the-new-lane-under-the-endpoint.md#the-main-job) does not show on the new lane. **The tail is as long without the flood.**

**The step's limit** is counted for threads that sleep when idle. Three must wake: the caller's worker, the server's, and the caller's again. The trace below gives 34 us for each.
A step's 39 KB take 33 us of the link each way. Ten sends on six cores are two in a row, and the answer is a third, at 11 us each for a bare UDP program. That is 102 + 66 + 33.
**The shards' limit** is 800 MB with 66 bytes of framing in every 1,538, or 669 ms. The steps' answers add 4%.

Tracing adds about 100 us to a typical step, and 250 to the P99. These are the second traced run's phases. The three runs' typical figures are within 11% of each other.

| From the step's issue, us (half; 90%; last of its servers) | Typical step | Slowest 1% |
|---|---|---|
| Request sent | 266; 315; 321 | 418; 545; 548 |
| Request arrived | 281; 334; 341 | 436; 581; 607 |
| Request read | 355; 444; 458 | 541; 665; 773 |
| Answer sent | 400; 502; 521 | 571; 1,429; 1,595 |
| Answer arrived | 457; 561; 575 | 656; 1,484; 1,611 |
| Answer read | 512; 625; 637 | 1,215; 1,645; 1,676 |
| *Shards ended, ms* | 419; 711; 752 | |

| The last answer's path, mean us | Typical step | Slowest 1% | `tcp-careful`'s slowest 1% (two runs) |
|---|---|---|---|
| Caller, out: computing | 152; 147; 149 | 219; 328; 267 | 174; 180 |
| sending | 66; 64; 64 | 81; 159; 108 | 236; 240 |
| waiting behind another of its workers | 28; 24; 28 | 141; 87; 300 | 72; 59 |
| waiting behind a bulk thread | 24; 25; 28 | 65; 98; 139 | under 2% |
| waiting for an idle core to wake | 33; 33; 33 | 38; 46; 44 | 423; 18 |
| Network, both ways | 82; 74; 89 | 144; 45; 92 | 124; 42 |
| Server: computing | 98; 88; 85 | 212; 213; 134 | 179; 134 |
| sending | 17; 11; 12 | 104; 89; 49 | under 2% |
| waiting behind a bulk thread | 61; 49; 57 | 65; 57; 57 | 924; under 2% |
| waiting for an idle core to wake | 34; 35; 38 | 1,632; 47; 41 | 1,287; 195 |
| asleep, while another thread had the work | 6; 7; 10 | 268; 322; 43 | 494; 512 |
| Caller, back: computing until the read | 38; 33; 36 | 191; 92; 51 | 67; 479 |
| from the last read until the task resumes | 66; 68; 74 | 299; 248; 441 | under 2%; 213 |
| **All** | 754; 699; 748 | 3,703; 2,039; 1,860 | 5,219; 4,587 |

The row *asleep* is largely the script's error. It matched answers to steps by size, and so sometimes took a later step's. That time belongs to the last row of the caller. It now matches them by order.

Nothing touches a disk. A typical step computes for about half of its time, sends for a tenth, is in the network for a tenth, and waits for cores for a quarter.
During a wave the caller's bulk threads use 1.75 cores and its workers 0.8. The servers' use 2.1 and 1.4 between them. So no host is short of cores.

**Why the last were last.** The network's share hardly grows in a slow step, so neither queues nor losses are to blame. The excess is spread over the four places where a thread must get a core, and half of it is at the caller.
Steps overlap there, and this kernel [wakes their threads on one core](../decisions/steps-share-one-core.md). In the first run an idle core took milliseconds to wake, which TCP met too.
The last tenth of the shards take 41 ms, which is their own time on the link: they are served in turn.

## Separate machines

**The question.** On one machine the main job has 12 servers, and a sender pays for its receiver's network stack. With 50 and 200 servers on machines of their own, which phase makes the slowest steps slow?
And at what load does the new lane give way, beside bcfcbf23 and TCP?

**These VMs cannot give the full size.** The caller had eight cores and each of 50 servers two, with an MTU of 1,500 and no priorities. Their network is a tunnel, whose one thread at the caller carries about 1.1 Gbit/s.
So 50 shards of 16 MB cannot arrive within a call's two seconds. The job was cut to shards of 2 MB and 300 steps a second, in four waves. Speeds vary between runs: the hypervisor took from 0.1 to 2.4 of the caller's cores.

| 51 VMs, ms | Limit | Lanebreak | bcfcbf23 | `tcp-careful` | `tcp-dscp` |
|---|---|---|---|---|---|
| Quiet P50 | 2.4 | 9.2; 6.8; 5.3 | 7.2; 8.3; 6.9 | 12; 9.0; 7.4 | 7.7; 6.9; 6.6 |
| Quiet P99 | 2.4 | 26; 27; 15 | 58; 29; 30 | 36; 38; 26 | 26; 19; 22 |
| Flood P50 | 2.4 | 20; 9.5; 11 | 14; 30; 9.5 | 15; 8.9; 7.7 | 512; 452; 341 |
| **Flood P99** | 2.4 | **145; 58; 168** | 286; 253; 41 | 238; 36; 22 | 1,204; 1,054; 796 |
| Goodput, Gbit/s | 1.2 | 0.79; 1.07; 0.94 | 0.93; 0.67; 0.93 | 0.31; 0.50; 0.53 | 0.60; 0.66; 0.68 |
| Failed shards of 200 | | 0 | 0 | 96; 8; 15 | 0 |
| Typical step: handlers began (half; 90%; last) | | 2.7; 3.9; 5.7 | 3.4; 4.5; 6.5 | 2.7; 3.6; 5.0 | 6.2; 131; 369 |
| and it ended | | 12 | 16 | 9.1 | 435 |
| Slowest 1%: handlers began (half; 90%; last) | | 3.2; 4.2; 5.5 | 3.6; 5.0; 5.7 | 3.8; 6.5; 30 | 7.0; 317; 834 |
| and they ended | | **152** | 262 | 40 | 1,071 |
| Shards ended (half; 90%; last) | 670 | 524; 864; 951 | 622; 979; 1,017 | 1,198; never; never | 1,317; 1,366; 1,406 |
| Cores of the caller's tunnel thread in a wave | 1 | 0.76; 0.86; 0.86 | 0.79; 0.65; 0.80 | 0.70; 0.62; 0.68 | 0.95; 0.94; 0.96 |

The step's limit is the quickest step of any run. The goodput's is the best run's, scaled to a tunnel thread that never rests.
In a wave the caller's bulk threads ran on 0.9 cores and waited for 0.2, and its workers ran on 0.3 and waited for 0.16. A server's own threads ran on 0.04 cores. So the machines mostly waited, for the caller's tunnel.

**Why the last were last.** The slowest steps' handlers all began as early as a typical step's, so their time is in the answers' way back. They end in bunches, at one instant, and a run loses under 50 packets.
We take it that the saturated tunnel leaves one server's connection unread for 50 to 200 ms. We did not trace the tunnel itself. The bulk controller sees the other servers' short delays, and does not slow down.
**Careful TCP has the shorter tail in two runs of three**, since it moves half as much and so leaves the tunnel idle for a third of the time. It fails shards for that.

### Past the limit

One run each. Times are a flood's P50 and P99 in milliseconds. TCP is `tcp-dscp`. The 150 further servers had one core.

| Load | Lanebreak | Failed calls | bcfcbf23 | Failed | TCP | Failed |
|---|---|---|---|---|---|---|
| 1,250 steps a second, which take 0.4 Gbit/s each way | 753; 1,870 | 268 | 571; never | 23,397 | never | 238,707 |
| 2,500 steps a second | 1,680; never | 240,445 | never | 387,188 | never | 644,859 |
| Shards of 16 MB | 28; 158 | 170 shards of 200 | 30; 218 | 161 shards | | All shards, and 14,836 calls |
| The caller pushes the shards | 30; 242 | 0 | 76; 439 | 0 | 239; 619 | 0 |
| 200 servers, shards of 0.5 MB | 23; 179 | 0 | 24; 197 | 0 | never | 27,547 |
| The same, with 40 steps a second of 600 calls | 198; 642 | 0 | 154; 556 | 0 | never | 146,375 |

Whole, Ends and Once held in every run of Lanebreak. Among 200 servers `tcp-careful` had 12 and 692 ms, and failed 399 shards of 800. The hard cases are these:

1. **Shards do not yield to steps that fill much of the link.** At 1,250 steps a second a quiet step takes 15 ms and one in the flood 753, while nearly all shards arrive in time.
2. **The new lane resends far more.** In the main job it resent 1,605, 1,045 and 1,235 times for 49, 26 and 37 lost packets. bcfcbf23 resent 41, 87 and 24 times. Among 200 servers it was 5,586 for 105.
3. **A wave that cannot fit delivers less than would fit.** Two seconds of this link carry about 13 shards of 16 MB. Lanebreak delivered 6 to 8, and bcfcbf23 4 to 13.
4. **A pushing caller overruns its own tunnel.** 40,155 chunks of about 280,000 were lost.

## What followed

[Send threads now read the answers](../decisions/send-threads-read-the-answers.md), which brought the one machine's P99 to 1,200 us, or 0.40 of TCP's. That entry says what stands in the way of 0.33. The traced tables have not been made again since.

## Again, for 0.2.0

**The question.** Pages, the windows and the gates have changed since. Where does the main job's time go now, among 50 and 200 servers on machines of their own?

The job and the VMs' sizes are as above: 300 steps a second, and four waves of 50 shards of 2 MB. Three runs are of 61e8ae7e and four of fd457bae, which adds pushed pages. They took turns with the rivals, and cells are medians and ranges.
**This caller was far slower than the earlier one:** the hypervisor took 1.3 to 4 of its eight cores. So the two tables cannot be compared. Whole and Once held in every run.

| 51 VMs, ms | Limit | Lanebreak, seven runs | bcfcbf23, seven | `tcp-careful`, three |
|---|---|---|---|---|
| Quiet P50 | 3.8 | 16 (12 to 109) | 16 (13 to 30) | 14 (11 to 20) |
| Quiet P99 | 3.8 | 52 (41 to 383) | 74 (41 to 272) | 56 (35 to 141) |
| Flood P50 | 3.8 | 60 (25 to 83) | 43 (24 to 166) | 23 (14 to 31) |
| **Flood P99** | 3.8 | **463 (106 to 621)** | 246 (145 to 1,365) | 324 (101 to 400) |
| Goodput of runs with no failure, Gbit/s | 0.9 | 0.49 to 0.73 | 0.55 to 0.73 | |
| Failed shards | | 14 of 1,400 | 60 of 1,400 | 282 of 600 |
| Cores that the hypervisor took | 0 | 2.3 | 2.7 | 1.8 |
| Cores of the caller's tunnel thread in a wave | 1 | 0.76 | 0.71 | 0.75 |
| *The first three runs, pooled* | | | | |
| Typical step: handlers began (half; 90%; last) | | 6.1; 9.0; 13 | 4.4; 8.0; 13 | 4.1; 7.3; 12 |
| and it ended | | 66 | 29 | 23 |
| Slowest 1%: handlers began (half; 90%; last) | | 6.4; 11; 18 | 5.1; 8.6; 21 | 6.0; 22; 188 |
| and they ended | | **592** | 224 | 348 |
| Shards ended (half; 90%; last) | 890 | 931; 1,401; 1,470 | 717; 1,145; 1,250 | 1,838; never; never |

The limits are counted as before. In the other four runs the typical step took 48 ms, for bcfcbf23's 57, and the slowest 465, for 409.
**Our median P99 is nearly twice bcfcbf23's, and these runs cannot say whether that is a regression.** The ranges overlap, and the tail follows the hypervisor. The earlier table had 145 for 253.

In a wave the caller's bulk threads ran on 0.7 cores and waited for 0.5 to 0.7, and its workers ran on 0.4 and waited for 0.3 to 0.4. The tunnel's other threads ran on 0.6 and waited for 1.7 to 3.4. A server's own threads ran on 0.05 cores. Nothing touches a disk.

**Why the last were last.** Again their handlers began as early as a typical step's, so 97% of their time is on the way back, through the caller's tunnel.

| 201 VMs, shards of 0.5 MB, at 61e8ae7e, ms | Lanebreak, two runs | `tcp-careful`, one |
|---|---|---|
| Quiet P50; P99 | 20 and 22; 89 and 221 | 17; 58 |
| Flood P50; P99 | 116 and 74; 1,013 and 929 | 682; never |
| Failed calls | 59 and 314, of 800 shards | 8,169 |
| Typical step: handlers began (half; 90%; last), first run | 8.1; 11; 18 | 6.8; 50; 307 |
| Slowest 1%, likewise | 83; 86; 90 | 7.1; 297; 1,676 |
| Shards ended, likewise | 1,116; 1,794; never | never |
| Cores that the hypervisor took; that the tunnel's threads waited for | 2.4 and 2.7; 5.1 and 6.1 | 1.4; 4.6 |

A further run of each is void, since not all hosts had started.

### What stands in the way of twice the limit

The shards end at 1.7 times their limit. The steps are far from theirs, and on these VMs two things stand in the way.

1. **The machines.** With no flood the P99 is 14 times the limit, and TCP's is 15. No transport can mend that.
2. **A full tunnel has no priorities.** Answers wait in it behind shards, for threads that themselves wait for two or three cores. Careful TCP's typical step is under half of ours because it leaves the tunnel slack, and it fails half of the shards for that.

So these VMs say little about the transport's own tail. That is measured [on one machine](#one-machine), whose traced table was not made again.

### The four hard cases

| Case | What was found |
|---|---|
| 1. Shards do not yield to heavy steps | It repeats: at 1,250 steps a second the flood's P50 was 346 ms, and no call failed. But that load hardly fits. The steps take 0.4 Gbit/s each way and the shards need 0.42, with the tunnel's thread 97% busy. `tcp-careful` had 1,546 ms and failed 23,208 calls. A run at 700 steps failed 72,219 calls while the hypervisor took 5.2 cores, and so says nothing. Not mended |
| 2. So many resends | **It was the counter.** A caller polls a shard that waits its turn every 80 ms, and the server repeats its head. The new lane counted each as a retransmission, and operators are told to read those as loss. It no longer does (78100d5e): a simulated wave with no loss counted 268, and now 0. The first three runs above had 106, 282 and 257, for 255, 931 and 505 lost packets |
| 3. A wave that cannot fit | It did not repeat on a calm caller: 63 shards of 16 MB arrived in four waves, which is 1.06 Gbit/s, with the tunnel's thread 94% busy. With 3.9 cores stolen, 17 arrived. [The known bug](../bugs/open/bug-an-overloaded-receiver-finishes-less-than-fits.md) covers the rest |
| 4. A pusher overruns its tunnel | It repeats, in the simulator too, and matters most: steps take 7 to 24 times as long as beside pulls. No small change cures it, so [it is an open bug](../bugs/open/bug-a-pusher-fills-a-queue-that-it-cannot-see.md) |

These runs and [those of faults](faults-on-separate-machines.md) took 186 core-hours.
