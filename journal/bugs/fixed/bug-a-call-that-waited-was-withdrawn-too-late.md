# A long request that had waited at its caller was withdrawn too late, and ended "unknown"

Found as: the black box's rule `closes_are_announced`

## How it showed

In `lab/blackbox/run.py --seed 251 tuned-rolling`, a request of 36 KB waited 1.82 s for its server's successor, never ran, and ended *unknown* (P31).
On the virtual network such a call does so if its grants are late and the server's frames take 5 ms.

## Cause

A request that is still being sent is cancelled with 1/128 of its time left, so that the verdict can come in time (rule D1). That is 15 ms.
But the share was taken of the time that the call had when it *left*. One that left with 80 ms had 0.6 ms for the verdict.

## Fix

The share is of the call's whole time, as is the 1/32 with which it no longer leaves. A verdict that takes longer than that still leaves the call unknown, which is [an open bug](../open/bug-a-call-that-waited-for-a-successor-ends-unknown.md).

## Test

`a_long_request_that_waited_for_a_successor_is_withdrawn_as_early_as_any_other` in `crates/proto/src/tests/restarts.rs`.

    cargo test -p lanebreak-proto --lib withdrawn_as_early

The black box then passed that layer and seed, in one run, with 9,867 calls after a close. The bug had shown too seldom there for that to prove much.

## Cost

Eight bytes for each call under way. A request that waited, and would have become whole in its last 15 ms, now ends "not executed", as one that did not wait always has.
In the simulated `chaos` 734 of 18,971 calls fail, where 733 did. No other figure of the scenarios changed.
