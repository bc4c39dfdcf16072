# A dead rack's backlog is refused all at once

Found as: an independent review of 0e476101, outages-3

Kind: Late ends and late starts

Users see: If hundreds of a busy caller's peers are cut off together, thousands of its calls end up to 0.3 s late two seconds afterwards, and its steps to healthy peers stall for about 0.4 s.

## How it showed

One core, 70% busy, made 60,000 calls a second to 200 peers, which were then cut off. It showed in six runs of six, and breaks P2. No outcome was wrong.

## Cause

All the peers become suspect together, after 2 s. `refuse_early` in `express/caller/silence.rs` then ends every waiting call, though some have 1.8 s left. In a trace the open calls fell from 101,000 to 28,000 in 200 ms.
That takes the whole core, just as the first calls reach their deadlines, which leave 100 ms to spare.

## What was tried

The review measured these on real processes, in three runs each. None has been kept yet.

| | Late calls | Longest, ms | Healthy steps' P99, ms |
|---|---|---|---|
| 0e476101 | 6,096; 9,588; 6,456 | 2,187 to 2,271 | 301 to 453 |
| TCP | 0; 0; 0 | 1,902 | 0.8 |
| **Calls that already wait end by their own deadlines** | 0; 0; 0 | 1,926 to 1,942 | 12 to 26 |
| A peer is listed once among those that have unsent bundles | 5,868; 6,972; 7,680 | 2,239 to 2,414 | 253 to 426 |
| A pass ends about 256 calls | 3,204; 3,432; 2,712 | 2,198 to 2,302 | 269 to 435 |
| A pass fires 1,024 timers, for 32 | 15,372; 7,392; 2,568 | 2,241 to 2,394 | 264 to 2,000 |
| A bundle spans 120 ms | 1,608; 1,140; 1,428 | 2,122 to 2,166 | 239 to 242 |

The cure in bold has `refuse_early` pass over a bundle that fails fast and whose timer is already set. New calls to a suspect still fail at once. Applied always, it fails three tests of suspects.
Applied only above 4,096 open calls, it passed the 90 tests of liveness, failover, gates and deadlines, and had no late call in three runs. The scoreboard was not run.

## Test

It counts the calls that end in each 100 ms, in which 1,200 were made. On 0e476101 the most is 18,006. With that cure it is 4,180, and the test passes.

    cargo nextest run -p lanebreak-proto the_backlog_for_a_dead_rack
