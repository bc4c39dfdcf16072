# A hedged call ended "unknown" after a pause, though its backup had answered with an error

Found as: the audit's rule `failover.backup`

## How it showed

Once in `lab/audit/run --seed 41 calls`: a call from host 4 to host 5, which was cut off, ended *unknown* after 2,026 ms, though its backup was well.

The seed fixes every call and fault, so both were worked out again. That call's handler was one of those that return an error, and its caller was paused from 1.3 s to 2.0 s into the call, which is across its deadline.

## Cause

An error from one leg waits for the other leg, which may yet succeed (rule F7). Only the protocol knew of it. When the process woke, the call was overdue, and the deadline's guard (`express/deadlines.rs`) ended it before the protocol had a turn.
The guard knew only "unknown". That is not false, but the guide promises "executed" if either leg is. Hedging, its budget and the sessions had no part in it.

## Fix

The protocol tells its driver of a leg that has run and failed (`Event::LegFailed`). The call's slot keeps that error, and the guard ends the call with it.

## Test

`crates/lanebreak/src/calling/call_tests.rs`: `a_backups_own_error_is_not_lost_if_the_deadlines_guard_ends_the_call`.

    cargo test -p lanebreak --lib a_backups_own_error

## Cost

Eight bytes for each call.

## Review

An independent review read the change, and ran its test 25 times on busy cores. It found nothing.
