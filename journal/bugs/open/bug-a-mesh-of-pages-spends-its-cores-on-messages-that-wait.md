# A mesh of pages spends its cores on the messages that wait

Found as: an independent review of 0e476101, limits-1

Kind: Calls that fail though their load fits

Users see: If many hosts that are short of cores all pull and push pages of 16 KB to 1 MB, they carry less the more they are offered, and can fail a third of their calls, many as *unknown*. TCP carries the same load.

## How it showed

48 hosts on four cores moved 6.3 Gbit/s of pages, beside steps. In three runs, 13,985 to 26,910 of 70,373 calls failed, over half of them unknown. TCP failed none, and its slowest took 0.1 s. That breaks P22.
[`lanebreak figures pages-mesh`](../../decisions/pushed-pages.md) had failed 1,355 to 7,726 of 334,786 calls, and none over TCP.

| Gbit/s offered to 24 hosts on two cores | 0e476101: carried; failed calls | With changes 1 to 5, below | With 6 too | TCP |
|---|---|---|---|---|
| 2.7 | 2.2 to 2.8; 0 to 806 | 2.7; 0 | 2.7; 0 | 2.8; 0 |
| 3.8 | 1.4 to 1.6; 6,246 to 8,437 | 3.7; 0 | 3.7; 0 | 3.8; 0 |
| 5.3 | 0.8 to 0.9; 21,568 to 21,879 | 2.6 to 3.1; 6,904 to 9,512 | 3.5 to 3.7; 2,167 to 3,950 | 5.3; 0 |
| 7.4 | 0.6 to 0.7; 32,412 to 35,700 | 1.7 to 2.4; 18,557 to 23,466 | 3.1; 11,254 to 14,014 | 7.4; 0 |

## Cause

In the collapse the cipher has 3% of the time. One run sent 33,000 scheduled grants, beside 181,000 fairness grants, 173,000 polls and 53,000 bulk probes. The review traced this loop:

1. Each announced message costs work for as long as it waits: fairness grants, polls, probes and plans. With all four off or rare, the same load carried 2.8 Gbit/s, for 0.8.
2. Backpressure hardly begins. It waits for 1,000 messages at a host or 256 at a partition, and a first window is 2,048 pushes. Here each host has about 250. Of 36,000 long calls, 217 were held.
3. A late sender is taken for a dead one. Threads were 20 to 170 ms late, but a flow's round trip leaves out the sender's wait, and is cut at 50 ms (`bulk/scheduler/flow.rs`).
   So a fairness grant is repeated after 16 to 47 ms. After two the message is *unresponsive*, and gets no scheduled grant. That was a quarter of all messages, and at one host 709 of 746.
4. Threads with slices of 100 us, and bulk threads that yield, take the core for each small piece of work. So nothing gathers into batches.

Only 73 of 36,000 messages went as pages. Below the knee a push of 70 KB cost 470 us, for TCP's 116, with 9 sends for 0.5.

## What was tried

The review wrote six rough changes, with no tests. None has been kept yet. No one of them cures the mesh, since the other kinds of waste take the time that it frees.

| Each alone, three runs | The mesh at 3.8, Gbit/s | [Pushes of 100 KB](bug-steady-pushes-collapse-a-busy-receiver.md) at 5 Gbit/s, us a call |
|---|---|---|
| 0e476101 | 0.82 to 1.19 | 553 to 587 |
| 1. The bulk lane's timeouts count the time in hosts | 1.24 to 1.32 | 572 to 591 |
| 2. No short slices and no yields. The background thread is `SCHED_BATCH` | 1.47 to 1.79 | 532 to 555 |
| 3. Long calls and their answers cork | 1.02 to 1.15 | 585 to 602 |
| 4. A late host grants pages 256 KB at a time, to two senders, within 2 MB | 0.91 to 1.28 | 462 to 481 |
| 5. A fixed window for pushes, in place of `server/crowd.rs`. It is 2 MB or 64 pushes, once more for each millisecond of round trip, and refills when half empty | 0.96 to 1.39 | 427 to 455 |
| 6. One fairness grant for all of a flow's pages | 1.82 to 2.07 | 564 to 584 |
| 1 to 4, and 6 | 3.13 to 3.73 | 427 to 436 |

With 1 to 5, the 48 hosts failed no call in two runs of six, and 1 to 301 in the others. So they move the limit: a long call still costs about twice what it does over TCP.
The main job's P99 was then 0.95 of what it had been, and its goodput the same. `sim backlog` just missed Fast. Change 6 breaks Moves there, with a stall of 565 ms.

| These failed | Result |
|---|---|
| `SCHED_BATCH` for bulk threads too; change 4 for shards too | `busy-shards` lost 28%; it lost 10 to 24% |
| Change 5 with no bound of 64; with no regard to the round trip | Pushes of 10 KB failed 3,075 to 12,944 calls; a simulated path of 10 ms failed 5,208 of 11,394 |
| A fairness grant for each message every 300 ms | It is slower than change 6, and breaks Moves too |
| Pages whatever the backlog, with their own window | No gain in the mesh, and a loss for pushes |
| A higher least rate, one bulk thread, a channel's messages on one thread, no DONE, rarer polls or plans, a fixed window for pulls | Each gains 10% or less, on top of the changes |

The cheapest of all was pages for everything, with a fixed window of 1 MB: a push of 100 KB took 309 to 314 us. That has no congestion control. It would need a window that heeds only loss while its host is behind.

## Test

Eight simulated hosts have 16% of a core each, of which the load needs about four fifths. They send 8.1 fairness grants, polls and probes for each call, where 0.3 are usual, and 1,871 of 8,200 calls fail.
With changes 1 to 5 that is 2.3 and 92, and with 6 too it is 1.0 and 84. The simulator does not model changes 2 and 3.

    cargo nextest run -p lanebreak-sim --test sim meshes::
