# If the wall clock steps forward and back again while a server is paused, a handler can start after its deadline

Found as: an independent review

Status: open

## How it showed

It is what is left of [a step back](bug-a-clock-that-steps-back-starts-handlers-late.md). Given a request that came 3.9 s ago, between two steps of an hour, the code takes it to have only just come. It has not been staged with processes.

## Cause

The kernel stamps packets by the wall clock. Steps are found by comparing the two clocks at each read, and two that cancel out between reads leave no trace there. A request that came between them seems younger by the size of the step.

## What was tried

Nothing was built. Dropping packets with a stamp in the future would catch only steps that are longer than the wait, and would leave a process deaf for good if its clock is faked to be behind the kernel's.
A `timerfd` with `TFD_TIMER_CANCEL_ON_SET` tells of every step. It could be read after each long gap between reads, and what the socket holds then be dropped.

## Test

`crates/lanebreak/src/express/port_tests.rs`, marked as expected to fail. A fix by `timerfd` must pass its news in.

    cargo test -p lanebreak --lib forward_and_back

## Cost

None.
