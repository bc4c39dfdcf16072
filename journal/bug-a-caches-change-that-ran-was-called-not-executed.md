# A store or delete that a cache had run was called "not executed"

Found as: an independent review

Status: mended

## How it showed

A server restarted while it ran a store, a delete or a clear. The client's error said *not executed*.

## Cause

The client repeats a call whose session was lost, and gave the second call's error. That call had indeed been refused, but the first had run.

## Fix

If the second call is not executed, such a change gives the first call's error, which is *unknown*.

## Test

In `crates/cache/tests/cache.rs`:

    cargo test -p lanebreak-cache --test cache ran_before_a_restart

## Cost

That one error does not name the refusal, such as a drain or a wrong key. The next call's does.
A delete that succeeds at its second call still tells whether the key had a value then.
