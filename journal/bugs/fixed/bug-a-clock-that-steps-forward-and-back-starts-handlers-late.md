# If the wall clock steps forward and back again while a server is paused, a handler could start after its deadline

Found as: an independent review

## How it showed

It is what is left of [a step back](bug-a-clock-that-steps-back-starts-handlers-late.md). Given a request that came 3.9 s ago, between two steps of an hour, the code takes it to have only just come. It has not been staged with processes.

## Cause

The kernel stamps packets by the wall clock. Steps are found by comparing the two clocks at each read, and two that cancel out between reads leave no trace there. A request that came between them seems younger by the size of the step.

## Fix

Whether a handler starts no longer rests on the kernel's stamps. A request [states its deadline on the server's monotonic clock](bug-a-held-request-starts-after-its-deadline.md), which nobody can step (rule D4).
The wait in the socket is still misjudged, which now only puts off telling a running handler of its deadline.

## Test

`crates/proto/src/tests/deadlines.rs`: `a_request_does_not_start_late_if_its_wait_in_the_socket_is_not_known`.

    cargo test -p lanebreak-proto --lib wait_in_the_socket

It replaces `a_step_of_the_wall_clock_forward_and_back_shortens_no_wait`, which asked the socket's reader to know the wait. The new test hands the server the same request, 3.9 s old and taken to be new, and demands that it does not start.

## Cost

None of its own.

## Review

An independent review checked the replaced test. The old one demanded that a wait be known, as a means to this end. The new one demands the end itself, for that wait and for two others, one only 1 ms past the deadline.
