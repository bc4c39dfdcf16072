# A call that has waited nearly all of its time for a successor can end "unknown"

Found as: the black box's rule `closes_are_announced`, in [the last audit](the-last-audit.md#the-black-box)

Status: open

## How it showed

In `lab/blackbox/run.py --seed 251 tuned-rolling`, on five cores, one call of 10,521 that followed a close ended *unknown* at its timer (P31). That is true, but it never ran, so a safe retry was lost.

Its request had 36 KB. It had waited 1.82 s for its server's successor, and so left with about 80 ms. The caller's short calls then took a few milliseconds, but several long messages to and from that server took 75 to 120 ms.
[An earlier audit](earlier-audits.md) saw the like, with 3 ms left.

## Cause

A call stays at its caller only if under 1/32 of its time is left. A request that is still being sent is cancelled with 1/128 left, which is 15 ms (rule D1), and ends "not executed" only if the server's verdict comes by then.
In that run the margin was only about 0.6 ms, by [a bug that is now mended](bug-a-call-that-waited-was-withdrawn-too-late.md). What remains is a verdict that takes over 15 ms.

On the virtual network, with the same times, the call ends "not executed" if its grants or its chunks are 100 ms late. If the verdict is late too it ends unknown, even though none of its chunks has left.

## What was tried

The margin is now that of any other call. A larger one would only move the limit, and fail calls that now succeed. A caller that has not sent every chunk could say "not executed" by itself, if it were sure that its bulk thread sends no more. That would mend the test, but not a call whose chunks have all left, and was not built.

## Test

An expected failure in `crates/proto/src/tests/restarts.rs`: `a_long_request_that_waited_for_a_successor_and_got_no_grant_is_not_executed`.

    cargo test -p lanebreak-proto --lib waited_for_a_successor
