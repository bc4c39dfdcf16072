# A crowd of pushes shut out its caller's smaller requests

Found as: an independent review, pushes-1, pushes-3 and lanes-3

## How it showed

[Backpressure on pushes](../../decisions/backpressure-on-pushes.md) made both. Beside each load its caller made a request of 20 KB every 20 ms, on loopback. Cells have two rounds.

| Find | Load | Small requests that failed | Now |
|---|---|---|---|
| pushes-1 | One step of 3,500 pushes of 500 KB. The small ones have 0.3 s | 22 of 44; 24 of 48 | none of 111 |
| pushes-3 | 3,000 pushes of 100 KB a second, at `link_gbps=1` | 63 of 278; 63 of 274 | none of 522 |

The review's step had 1,500 pushes. On a calmer machine that was over too soon to show it.

## Cause

All of a peer's pushes waited in one queue, by age. A server takes shorter and more urgent requests first, but never saw these.

## Fix

Each kind of push has a window of its own, by its length and its timeout. A push that arrives within 50 ms has passed the crowd, so its window grows, while under 256 are out.
Without that bound, prompt pushes overfilled their session, and `thirty_bursts_of_long_requests_that_run_into_each_other_are_served` failed 24,232 calls.

That left requests of one kind in one queue (lanes-3): beside 1,500 pushes of 60 KB, 9 to 16 of 50 requests of 20 KB failed.
So a push that is an eighth shorter or more urgent than is usual in its window goes on to another. None then failed in three runs, nor in three beside a lasting overload.

## Test

All three failed without the fix:

    cargo test -p lanebreak-proto --lib -- holds_back_no_shorter fails_none_of_its_shorter a_third_as_long

## Cost

A caller with many kinds of push has a least window for each. A push passes at most two windows, so it can still wait if three floods have longer requests of its kind.
