# After a step forward of the wall clock, a busy socket went on losing packets

Found as: an independent review

## How it showed

On a real socket, with a feigned step of 5 ms, 20 packets came after the step had been seen, and waited for 20 ms. All were dropped.
That went on until the socket was once found empty. So a step of a few milliseconds cut a busy server's queue to that length, and its callers had to send the rest again.

## Cause

A packet that may have been stamped before [a step forward](bug-a-clock-that-steps-forward-puts-deadlines-off.md) is dropped. Any packet that seemed older than the step was taken for such, however long ago the step had been.

## Fix

A socket notes when it first saw the step. A packet whose stamp is too late to be from before that is taken.

## Test

`crates/lanebreak/src/lanes/express/port_tests.rs`: `a_step_forward_of_the_wall_clock_costs_no_packet_that_comes_after_it_was_seen`.

    cargo test -p lanebreak --lib a_step_forward

## Cost

None. What lies in the socket at the first read after a step can still cost a retransmission, as it could.

## Review

An independent review saw the test fail without the fix, and asked whether a handler can now start late. By its reading none can: every packet from before a step is still dropped, and
[no stamp decides a start](bug-two-steps-of-a-callers-clock-put-deadlines-off.md). No real clock was stepped.
