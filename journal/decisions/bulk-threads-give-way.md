# Bulk threads give way

## The problem

The rebuilt bulk lane kept the port's queue at 57 us, and on a Xeon the step hardly noticed the flood. On a Zen 3 VM with 32 cores its flood P99 was
3.2 times TCP's quiet P99, which is *worse* than [the baseline's](../runs/second-baseline.md) 2.75. The medians were good, so the tail was not in the network.

The baseline had one bulk thread on each host, and now there are up to eight. We had given them a time slice of 20 ms, and express threads a short one,
expecting the kernel to let the short slice in at once. We did not trace the kernel, but what follows shows that a waking thread often waits for a bulk
thread all the same: everything that makes bulk threads give up their cores cures the tail, and nothing else does.

## What was tried

The first round of `steps-few` on the kernel rack, three runs of each. 4013d87 has the variants that concern bulk threads.

| Bulk threads | Flood P99, us |
|---|---|
| with a long slice, as they were | 3281, 4588, 3227 |
| half as many | 3873, 5182, 4511 |
| a third as many | 4768, 5042, 5602 |
| a third as many, and `SCHED_BATCH` | 4177, 5138, 4178 |
| `SCHED_IDLE` | 1531, 1206, 1704 |
| a third as many, and `SCHED_IDLE` | 1587, 1454, 1369 |
| nice 19 | 1239, 1626, 1836 |
| **yield after each turn** | 1500, 1396, 1419 |
| *`tcp-dscp` with no flood* | 1403, 1635, 1630 |
| *`tcp-dscp`* | 3935, 2975, 2163 |
| *`tcp-careful`* | 2084, 3324, 2160 |

Our first guesses were all wrong. With a third as many bulk threads, the tail stayed when callers did not share their work (4624, 5015, 3958), when
the express lane's own thread served (3101, 3771, 2904), when nothing polled (4599, 5712, 3876), and with huge pages (5002, 5110, 4186).

## The choice

Three ways work equally well on idle cores. `SCHED_IDLE` and nice 19 give a thread about 1% of a busy core or less, so shards would miss their deadlines
on exactly the hosts where they must only slow down. We did not measure that. A yield keeps the thread's share, unless it hands a whole slice to a thread that
only computes. So a yield of over 1 ms is counted, and those may take one part in 32 of the time (`courtesy.rs`).

Before (bf47eac) and after (d12ac43), in turn, with seeds 1, 2 and 3. No call failed.

    lanebreak figures default busy --quick --seed N --transports lanebreak,tcp-dscp

| | Before | After | `tcp-dscp`, in the runs after |
|---|---|---|---|
| `default`: quiet P99, us | 1667, 1998, 1940 | 1481, 1516, 1834 | 1320, 1563, 2276 |
| flood P99, us | 5190, 4621, 4605 | **1441, 1599, 1711** | 2889, 2609, 3569 |
| Gbit/s | 9.06, 9.05, 9.02 | 8.98, 9.11, 9.12 | 9.32, 9.30, 9.30 |
| `busy`: flood P99, ms | 9.9, 15.5, 17.5 | 16.7, 18.5, 18.7 | 29.4, 15.0, 11.9 |
| Gbit/s | 6.45, 6.43, 6.27 | 6.48, 6.18, 6.08 | 6.99, 7.12, 6.88 |

On busy cores it costs about 3% of the goodput, and the step gains nothing: it may be a little slower.

## How short a queue

On a Xeon, within one run, a target delay that allowed for slow hosts held the port's queue at 138 us, and the step's P50 and P90 at 508 and 821 us, with 8.81 Gbit/s.
Without that allowance it was 57 us, 468 and 738 us, and 8.75 Gbit/s, which we took. A target of 22 us gave 442 and 702 us, but 8.47 Gbit/s, which is not a full link.
