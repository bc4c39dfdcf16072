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
