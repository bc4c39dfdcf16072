# What the first fixes cost

The fixes of the bugs that independent reviews found in 416700f were made for correctness alone. Each [bug's entry](../bugs/fixed) has its own cost. This is what they cost together,
as of "List every open bug in the README, and what has changed in the changelog".

## Speed

Old and new ran in turn, seven times each, on a VM of 32 AMD EPYC cores that ran nothing else. Figures are medians, and then ranges.

    unshare -Ur lanebreak figures default --quick --runs 1 --transports lanebreak
    lanebreak lab incast
    lanebreak lab starve --hosts plain      # and tuned

| | 416700f | Now |
|---|---|---|
| The main job: quiet P50, us | 522 (483 to 570) | 542 (504 to 590) |
| quiet P99, us | 1,635 (1,335 to 2,273) | 1,557 (1,436 to 1,911) |
| **flood P99, us** | **1,362** (1,336 to 1,850) | **1,745** (1,488 to 1,883) |
| goodput, Gbit/s | 8.95 (8.82 to 9.04) | 8.87 (8.71 to 9.09) |
| processor time a step, us | 1,359 (1,243 to 1,526) | 1,436 (1,348 to 1,527) |
| `incast`: flood P99 over the lone median | 5.2 (4.3 to 9.7) | 5.4 (4.6 to 12.9) |
| packets that the switches dropped | 5,124 to 11,296 | none |
| `starve`: failed calls of 27,265 | 4,663 to 8,948 | none |
| with tuned hosts | 20,742 to 23,697 | none in six runs, and 1,784 in one |

So the main job's flood P99 rose by 28% in this series, though the ranges overlap. In an earlier series of five, before the reviews' own fixes, it was 1,523 us against 1,538.

`incast` missed Fast in one of these seven runs, and in two of those five (16.5 and 24.7 times). 416700f missed it in none of its twelve. In two of the three the P99 was nearly as long, or longer, with no flood.
Whether the fixes or the machine did that is not known.

Measured only in test builds on a busy machine: a Tokio handler beside 200 busy tasks serves about a quarter fewer calls, and small gRPC calls through the proxies are about 15% fewer.
A push of 1 GB from tmpfs takes 1.5 s for 1.0, since the file is read twice.

## Availability

| What got worse | Entry, and its state then |
|---|---|
| The shrunk `relapse` fails 2,621 calls on twenty seeds, for 1,566 | [open](../bugs/open/bug-a-shrunk-relapse-sheds-steps.md) |
| Sixty receivers behind a slow uplink stall for 282 ms, for 52 | [open](../bugs/open/bug-crowded-links-miss-their-aims.md) |
| A transfer that smaller calls keep off its link fails after 30 s, where it waited for ever | [open](../bugs/fixed/bug-a-flood-of-calls-stalls-a-transfer.md) |
| With little memory, a waiting message can go 0.8 s without a byte, where it took memory without bound | [open](../bugs/fixed/bug-a-message-got-no-byte-while-others-filled-the-memory.md) |
| On a path of 80 ms, a pause of just under 0.9 s can end a new long call | [open](../bugs/fixed/bug-a-pause-ends-a-new-long-call-on-a-long-path.md) |
| Thousands of long requests at one instant are refused in part, if their timeout is under a second | [open](../bugs/fixed/bug-a-burst-of-long-requests-with-a-short-timeout-is-refused.md) |
| A lossy port that is nearly full sheds more short calls | [mended](../bugs/fixed/bug-loss-across-a-distance-holds-calls-back.md) |
| A gRPC server that ignores `proxy out` for 1.4 s loses its open calls | [mended](../bugs/fixed/bug-a-frozen-server-behind-the-proxies-went-unnoticed.md) |
| A push whose order among its rivals cannot be known fails | [mended](../bugs/fixed/bug-an-earlier-push-inherited-a-later-ones-object.md) |

## Formats

The packets are unchanged. The calls of streams and transfers are not, nor are the connectors' digests and keys: see the [changelog](what-the-fixes-changed-for-users.md).
