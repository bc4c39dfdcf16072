# Servers that were forked from one builder passed for one run, and a stalled push replaced a later one

Found as: an independent review

## How it showed

A Rust supervisor made a `Builder` that serves a folder, and bound it in a child of `fork`. It killed that child and forked another. A push that had stalled at the first then replaced a later, confirmed one (P60).

## Cause

Claims are ordered by a counter within one run of a server, which a random number names. [An earlier fix](bug-forked-servers-drew-the-same-tickets.md) took that number from the system, but `Builder::serve` drew it, before the fork.
So both children had the same name, and each counted from zero. Python serves only on an endpoint that is bound, and was not affected.

## Fix

The first push that reaches a server draws the number.

## Test

In `crates/transfer/tests/transfers/rivals.rs`:

    cargo test -p lanebreak-transfer --test transfers forked_anew

## Cost

None.

## Review

An independent review undid the fix, and the test failed. Of the other random numbers that a server draws, only [the cache's](bug-a-cache-that-was-forked-anew-stored-a-value-under-anothers-key.md) and the versions of objects in memory come before `bind`. Each of those versions names the same bytes in every child.
