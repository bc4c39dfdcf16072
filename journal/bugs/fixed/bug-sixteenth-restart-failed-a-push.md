# The 16th quick restart failed a push, and blamed its object

Found as: second-12

## How it showed

A push from memory that got further in each run of its server ended "the object changed while it was being sent".

## Cause

Attempts were counted over the whole transfer.

## Fix

Only attempts that get no further than any before are counted, and they end a transfer only once they have taken 30 s too. A push then fails
as `Restarting` (in Python, `Stalled`), and a pull as `Changed`.

## Test

`only_attempts_that_get_no_further_count_against_a_transfer` in `crates/transfer/src/client/link_tests.rs`:

    cargo test -p lanebreak-transfer --lib get_no_further

## Cost

A pull whose object keeps changing takes 30 s to fail.

## Review

An independent review added `a_push_that_gets_further_each_time_rides_out_any_number_of_restarts` to
`crates/transfer/tests/transfers/restarts.rs`, with twenty real restarts. With attempts counted as before, both tests fail.
