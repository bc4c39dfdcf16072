# The bulk lane's controller: the first release's, less its needless rules

## The problem

At 694d3396 a receiver had a window for each flow, a pace, a cap and a ceiling on the cap. On real processes:

- Eight endpoints behind one port of 2 Gbit/s dropped 30% of their bytes. Each took the others' queue for ambient delay.
- Beside four CUBIC streams, 14 shards of 300 failed. On busy cores the incast had 0.78 of TCP's goodput.
- Floods of pages failed tens of thousands of calls.

Two whole replacements had failed before. One [won only in the simulator](why-the-simulator-flattered-a-controller.md), and [Swift](swift-at-the-receiver.md) only on the seeds that it was tuned on.
So this design started from the old controller, and changed what traces showed to be wrong.

## The host's link

| Option | Result |
|---|---|
| One mapped word, on which each grant is booked (fb504c2d) | Ended the drops. But truncating its file raises `SIGBUS`, so it needed a signal handler, and two processes that each state half of a link got a quarter each |
| System V memory, which cannot be truncated | Not built: pods share it only with `hostIPC` |
| A sealed `memfd`, passed over a socket | Not built: it needs a live process to hand it out |
| **A counter for each endpoint in one file, written and read every 250 us** | Kept. It has no mapping and no unsafe code, and damage mends itself |

The counters are only evidence: delay that the host's own traffic explains is not ambient. Each endpoint still steers its own rate, so a neighbour's wrong count cannot raise its pace, and `link_gbps` means what it did.
Splitting one rate for the whole host was not built, since an endpoint behind a slow path of its own would be given a share of the fast link. Short calls are not counted: their queue shows as delay, as an endpoint's own do.

| Simulated, eight pullers; % dropped | 2 Gbit/s | 10 | 10, crowded cores | The same, rate known |
|---|---|---|---|---|
| Before | 33.7 | 9.1 | 4.8 | 3.8 |
| Startup and drains go by the host's rate | 0.1 | 0.1 | 0.3 | 0.8 |
| Startup also ends beside others' queue | 0 | 0 | 0.3 | 0.8 |

On real processes `pullers-10-known` still dropped 2 to 3%. A trace showed each endpoint keeping a cushion of 500 us in a port that holds 800, and all of the known rate. Dividing both among the endpoints left 0.14%.

## Each rule alone

At f0e75483 every rule has a switch, and `lab/sim/examples/screen.py` draws them all at random for each run. 17,244 runs of about 700 tuning loads took under six minutes on 32 cores, where one switch at a time would have taken 60 scoreboards.
Each figure is the change in percent, over all loads or in the family named. Under 0.7% of goodput is noise.

| Change | Goodput | Drops | Notes | Taken |
|---|---|---|---|---|
| No booking ahead | -1.9 | -7 | *Real*, busy cores: 4.9 Gbit/s for 5.85 | no |
| The best flow gets half of the cap, as before | -1.1 | +2 | A port of 40 Gbit/s: 26 for 32 | no |
| A late thread makes up a round trip, as before | +0.2 | +7 | | no |
| No bound by the sockets, as before | -0.3 | +3 | Late threads: drops +10 | no |
| No marks | +3.4 | +6 | Beside TCP +14. Shared uplinks: drops +18 | no |
| Marks are never given up | -1.7 | 0 | Beside TCP -9 | no |
| No windows for flows | +2.8 | +6 | A policed flow would then limit all | no |
| No smaller share for a queued flow | +0.2 | +3 | Shared uplinks: drops +11 | no |
| A growing queue may be ambient | +0.6 | +2 | Shared ports: P99 +11 | no |
| The margin is all of the ambient delay, for a quarter | +1.3 | +4 | Eight paths carry 9 to 10 Gbit/s, for 12 | no |
| 3% of loss is tolerated with a queue, for 1% | +2.5 | +4 | | no |
| Startup's gain is 2.8 | +0.8 | +7 | | no |
| No scout | +0.3 | -1 | These loads have no use for it. `senders_behind_a_slow_uplink_do_not_keep_out_…` has | no |
| No pace of its own for a pressed host | -0.9 | -3 | Overloads: drops -46, P99 -28 | **yes** |
| No deeper queue while time is short | -0.6 | -2 | Overloads: drops -32 | **yes** |
| No larger cap while time is short | +0.2 | 0 | | **yes** |
| No new startup after a pause | -0.2 | -1 | | **yes** |
| Turns do not count against the pace | +0.4 | +1 | | **yes** |

The ceiling, stray losses, light losses, the undoing of cuts and the weights of urgent flows went together. One kind of window, which a loss rate cuts, took their place for the flows and for the endpoint.

## What traces showed

- **Credit that waits in a full socket feeds itself.** A host short of cores held 5 MB of credit while it read 0.2 Gbit/s. Its probes fell due for chunks that were in its own socket, their messages passed for silent, and that freed more credit.
  Three crowds failed 943, 4,093 and no calls, each with a stall. With the cap bounded by the rate of reading they failed 476, 2,895 and none. With probes that wait for the reader too, none failed or stalled.
- **One flow is one thread at each end.** With half of the cap, the best flow held the rate at what its thread could do.
- **One chunk's delay says nothing amid jitter.** Judging by it whether a loss was our own overflow failed 7 of 12 pulls amid 1 to 2% of loss. An interval's mean and rate do.
- **A pressed host could not learn ambient delay**, which is why it yielded to TCP.

## What failed

| Tried | Result |
|---|---|
| Startup again every 4 intervals, or 32 ms, while time is short | Sixty receivers drop 14% for 6%. Behind a slow uplink 22 runs of 32 fail or drop, for 5 |
| An interval ends after 47 ms at the latest | Sixty receivers drop 19% |
| A floor for loss that covers the time in hosts | Sixty receivers drop 81,000 packets a run, for 35,000 |
| While time is short, a mark counts only if the interval's mean delay is over the target too | Sixty receivers drop 20,100 packets a run, for 1,400, over 100 seeds. It was removed after the results below were taken. Of 150 loads beside TCP, 6 then fail 20 calls, where 3 failed 4 |
| A pace for each flow | No effect on the scoreboard |
| Marks leave the endpoint enough window for the ambient delay | Beside TCP 0.89 of the old goodput, for 0.84. But sixty receivers drop 26% for 21% |
| Small messages of one send all wait as long as the first | No gain in `pages-3` or `pages-10`, on ten crowded cores |
| The simpler turns of fb504c2d (3ebd7e75) | They mend two open bugs, but fail several tests, and help neither `pages-10` nor `starve-tuned` |
| Startup lasts until a queue shows, and intervals outlast pauses (3ebd7e75) | Nothing beyond the noise, on real processes |

## Results

[A mended Swift, and SIRD](rival-bulk-controllers.md), competed with it. This is 3cbd6837 beside that Swift (ad195c21), on 32 idle cores, in turn: `lanebreak figures NAME --quick`, two runs each.
TCP ran once. The first release's figures are from [an earlier run](../runs/the-first-releases-scoreboard.md). **Bold** misses its aim.

| | 694d3396 | This | Swift | TCP |
|---|---|---|---|---|
| `neighbour`: Gbit/s | 3.3, and 14 fail | 5.2, 5.1 | 5.0, 5.3 | |
| `busy-shards`: Gbit/s | 5.1 | **6.2, 5.6** | 5.9, 6.1 | 7.2 |
| `pullers-2`: % dropped; P99, ms | 30; 99 | 0; 2.3 | 0; 2.1 | |
| `pullers-2-apart` | 30; 142 | 3.0, 2.9; **82, 78** | 6.1, 4.9; 76, 17 | 4.1; 27 |
| `pullers-10-known` | 3.6; 5.9 | 0.42; 1.8, 2.2 | 0.10; 1.7, 1.8 | |
| `pullers-25` | 0.30; 1.9 | 0.11; 1.4 | 0.25; 1.3 | |
| `starve-tuned`: failed | 47,910 in three | **0, 9,854** | 896, 0 | 0 |
| `pages-10`: failed; median page, ms | 271,428 in three | 0; 132, 186 | 0; 21, 16 | |
| `fifo`: P99, ms; Gbit/s | 2.9; 8.9 | 2.6, 2.1; 8.8 | 1.9, 2.0; 8.9 | 8.9; 9.3 |
| A checkpoint to 24 hosts, rate known: times one copy (one run) | | 1.69 | 1.80 | |

The two tie on real processes, and this one passed every test first. Swift is better on held-out loads. `pages-10` is mended by cheaper pages, and not by this controller, with which alone 93,000 calls still failed.
At a port of 25 Gbit/s, `fifo` had 0.91 of TCP's goodput, and 1.5 times its quiet P99, in one run at 3ebd7e75. A port of 40 was not run.

| Held out, ordinary; 694d3396 > this | Failing loads | Errors | Unknown | Stalls | Drops | Goodput | Step P99 |
|---|---|---|---|---|---|---|---|
| All | 7 > 4 | 840 > 253 | **224 > 254** | **0 > 1** | 1.80 > 1.19 million | about level | about level |
| Shared ports | 0 | 0 | 0 | 0 | 462,000 > 113,000 | 0.98 | 0.62 |
| Beside TCP | 5 > 3 | 624 > 240 | 3 > 31 | 0 > 1 | 291,000 > 266,000 | **0.86** | 1.31 |

At b878571d, with the last change to marks, 4 loads fail 226 calls, 263 are unknown and one stalls. Goodput is 1.00 of the old, and step P99 1.02.
Those seeds were run three times. The express lane's controller changed in the same span, so not every difference is this one's.

Simulated incast on tuned hosts with eight bulk threads, 48 shards of 200 MB: with 10 us of round trip, 93% of 100 Gbit/s and 92% of 400. With 2 ms it is only 73% and 23%.
With shards of 16 MB those are 92%, 83%, 69% and 25%. The old controller, with two threads, had 92%, 63%, 13% and 12%.

## What is worse, or open

- Beside TCP the endpoint's window yields more than the flows' windows alone did: goodput is 14% lower on drawn loads, and TCP's 13% higher.
- [Heavy loss holds that window down](../bugs/fixed/bug-heavy-loss-holds-the-bulk-window-down.md). One held-out load in rare conditions fails 1,693 calls, for none. It was not looked at, so that the seeds stay unseen.
- An overloaded receiver drops 4.6 times as many packets.
- An endpoint whose only sender has jitter gets about a third of its share while its host's other endpoints fill the link.
- On a long, fast path, flows keep losing chunks with no queue. Their sockets probably overflow, but that was not shown.
- Rules G3 to G8 and B have about 2,350 words, for 3,030, and their code has 85 named constants. The aims were 1,000 and 45. The rules for turns (G6) are the largest that are left.
