# If the wall clock steps back while a server is paused, handlers start after their deadlines

Found as: second-8

## How it showed

A server was stopped for 4 s with a request in its socket. After a step back of 3 s or an hour, the handler started 2 s after its call had ended.

## Cause

The kernel stamps packets by the wall clock, so a step back shortened the time that a request seemed to have waited.

## Fix

Each socket remembers how the two clocks stood when it was last empty. After a step back, a stamp is read by whichever side of the step it can be from. If it can be from either, the packet is dropped, and a caller that still waits sends it again. A step forward and back again within one pause is not seen, and [was mended otherwise](bug-a-clock-that-steps-forward-and-back-starts-handlers-late.md).

## Test

`crates/lanebreak/src/lanes/express/port_tests.rs`: `a_step_back_of_the_wall_clock_shortens_no_wait`.

    cargo test -p lanebreak --lib a_step_back

## Cost

Three more readings of a clock for each read, not measured. A step back can cost what one socket holds at that moment, or its next read, a retransmission.

## Review

An independent review only read the fix, and found no fault beyond the step forward and back that is named above.
