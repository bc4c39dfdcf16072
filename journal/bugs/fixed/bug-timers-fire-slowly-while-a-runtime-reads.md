# Timers fire at only 16,000 a second while a runtime reads the socket

Found as: runtime-6

## How it showed

On an idle runtime, beside 300 calls a second, a step of 4,800 calls to a dead peer with a timeout of 200 ms took 490 to 600 ms.

## Cause

A read fires 32 timers. The endpoint's own thread took any read for proof that all had been fired, and slept until its next look.

## Fix

When a caller's timers are a look behind, the own thread fires them, a look's worth at a time, and does not wait for the next look.

## Test

`crates/lanebreak/tests/api/deadlines.rs`: `a_wide_step_ends_at_its_timeout_while_a_runtime_reads_the_socket`.

    cargo test -p lanebreak --test api a_wide_step_ends

## Cost

The own thread reads for a runtime while its timers are behind. Not measured.

## Review

An independent review read the fix and ran the first case again, which held.
