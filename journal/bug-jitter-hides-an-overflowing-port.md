# Jitter hides an overflowing port, and its calls end unknown

Found as: reading the code

Status: open

## How it showed

Nine callers offer a port three times what it carries. It holds 4 ms, and their own ports have 3 ms of jitter. About 24,000 of 32,000 calls end *unknown*, where they could have been shed, and calls stall for 1.9 s.
With 1 ms of jitter one seed in sixty does that, both before and after [the fix for ambient delay](bug-ambient-delay-shuts-the-window.md).

## Cause

By reading: a loss counts only if what got through had queued for longer than jitter explains (rule R6). This buffer is shorter than that, so the window never binds.

## What was tried

Nothing. The loss itself would have to be tried by a cut, as delay now is.

## Test

An expected failure in `lab/sim/tests/sim/fitting.rs`.

    cargo test -p lanebreak-sim --test sim jitter_does_not_hide_an_overflowing_port

## Cost

None.
