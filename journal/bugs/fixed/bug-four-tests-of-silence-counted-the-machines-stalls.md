# Four tests of a transfer's silence counted the machine's stalls

Found as: an independent review of 0e476101, by reading

## How it showed

They allowed two seconds by the wall clock for noticing a dead server, or 2.9 for a folder. Under `scripts/stall --share 0.6 --longest-ms 400`, three of them failed in 6 of 36 runs, after 2.01 to 2.62 s.
The folder's test did not fail. With the default stalls none did.

## Cause

A silence takes 1.7 s to notice. A process that is frozen as that time ends, or before its first ping, is late by the stall.

## Fix

They use `Stopwatch`, with the same limits. All passed 12 of 12 runs under the same stalls, so the product adds nothing to a stall.

The first runs also found a bug in [the cure for a `cp` that is run again](bug-a-cp-that-was-run-again-undid-a-later-push.md), before its release. A run that was killed between its new claim and its note superseded the next run.
The server now notes that claim as it gives it, which `a_run_that_is_killed_just_as_it_has_begun_does_not_supersede_the_next` checks.

## Test

In `crates/transfer/tests/transfers/restarts.rs`, `crates/transfer/tests/folders/outages.rs` and `lab/cli/tests/operating/copying.rs`.

## Cost

None.
