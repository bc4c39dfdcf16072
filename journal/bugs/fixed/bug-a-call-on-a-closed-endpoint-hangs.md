# A call on a closed endpoint can hang for ever

Found as: runtime-4

## How it showed

One thread read `stats()` of a closed endpoint while another called. On one core, a call in a few dozen never ended. Calls also hung while a `close` waited for a thread that had stopped in a turn.

## Cause

The call was left as mail. The thread that held the lock passed it on to the endpoint's own thread, which had ended. So had the watchdog, as soon as `close` began.

## Fix

Whoever leaves mail at a closed partition throws it away itself, which ends the call, and needs no lock. The watchdog stays until every partition has closed.

## Test

`crates/lanebreak/src/lanes/express/deadlines_tests.rs`: `a_call_on_a_closed_endpoint_ends_while_its_stats_are_read` and `calls_end_while_a_close_waits_for_a_thread_that_has_stopped_in_a_turn`.

    cargo test -p lanebreak --lib deadlines::

## Cost

None known.

## Review

An independent review read each order of a call, a close and a reader of the stats, and ran a stress of 44,400 calls with short timeouts, cancellations, names, four kinds of handler, closes, drains and runtimes that shut down. No call hung.
