# Behind a bottleneck of 200 Mbit/s or less, a host that knows a faster link fills it with turns

Found as: an independent review

Kind: Calls that fail though their load fits

Users see: Behind a bottleneck of 200 Mbit/s or less, at a host that knows that its own link is faster, hundreds of waiting long messages delay short calls by tens of milliseconds. At 50 Mbit/s a few calls fail, and a message waits 0.75 s.

## How it showed

Simulated: 50 stores behind a slow uplink send 70% of it, in shards of pages, to a host whose link has 25 Gbit/s. The short calls' P99, on one seed (P4, P21, P22):

| Uplink, and pages in a shard | The link's rate unknown | Known | Known, with no floor |
|---|---|---|---|
| 400 Mbit/s, 2,000 | 2.0 ms | 0.5 ms | 1.4 ms |
| 200 Mbit/s, 1,000 | 1.9 ms | 16 ms | 8.3 ms |
| 100 Mbit/s, 500 | 4.3 ms | 38 ms | 29 ms, and 588 drops |
| 50 Mbit/s, 250 | 8.5 ms | 31 ms, 6,219 drops, **4 errors and a stall of 754 ms** | 4.7 ms |

## Cause

With a known rate, turns take their share of [at least 1 Gbit/s](bug-waiting-messages-fill-a-slower-bottleneck.md) (rule G6), and they have the top priority.

## What was tried

The floor was taken away, so that the share is of the measured rate. That cures the errors, but not the queue at 100 and 200 Mbit/s. Stalls grow elsewhere: from 189 to 283 ms in `steps-path-cut`, from 95 to 189 in `steps-path-loss` and from 58 to 99 in `neighbours`.
The other simulated tests passed. It was not kept, since the measured rate also falls on fast links, while scheduled data is shut out.

## Fix

With [the bulk controller](../../decisions/the-bulk-controller.md) no call fails and no message stalls, on 16 seeds. Which of its changes did that was not traced.
Turns still take their share of at least 1 Gbit/s, and the short calls' delay was not measured again.

## Test

In `lab/sim/tests/sim/pages.rs`: `waiting_pages_do_not_fail_calls_behind_a_very_slow_bottleneck`.

    cargo test -p lanebreak-sim --test sim very_slow_bottleneck

## Measured again

An independent review listed this as journal-35. At d84114cc, on one seed, no load of the table fails a call or stalls for 500 ms. With a known rate, the short calls' P99 is 0.5 ms at 400 Mbit/s, 0.6 at 200 and 1.1 at 50.
**It still shows at 100 Mbit/s:** 28.6 ms, for 0.9 with no known rate. That has no expected failure.
