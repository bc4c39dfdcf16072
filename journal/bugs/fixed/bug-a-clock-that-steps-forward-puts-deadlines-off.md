# If a caller's wall clock stepped forward, a held request could start after its deadline

Found as: an independent review

## How it showed

By reading: no real clock was stepped. A caller's wall clock steps forward while a packet with its server's clock lies in its socket. The packet seems to have come earlier by the step, as far back as the socket was last empty.
The caller then states deadlines that are late by as much (rule D4), until a later reading replaces that one. A request that is held on its way meanwhile can start after its call has ended.

## Cause

The kernel stamps packets by the wall clock. Only [a step back](bug-a-clock-that-steps-back-starts-handlers-late.md) was looked for, since too long a wait did no harm before rule D4.

## Fix

A packet that may have been stamped before a step forward is dropped, and what it said is asked for again.

## Test

`crates/lanebreak/src/lanes/express/port_tests.rs`: `a_step_forward_of_the_wall_clock_lengthens_no_wait`.

    cargo test -p lanebreak --lib a_step_forward

## Cost

No more readings of a clock. A step forward can cost what one socket holds at that moment a retransmission.

## Review

An independent review saw the test fail without the fix. It found that [two steps between two reads](bug-two-steps-of-a-callers-clock-put-deadlines-off.md) could still start a handler late, which is mended.
The dropping went on until the socket had once been emptied, for every packet that had waited for longer than the step. That [is mended](bug-packets-were-dropped-long-after-a-step-of-the-clock.md) too.
