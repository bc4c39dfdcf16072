# `connect` ignores its timeout

Found as: runtime-12

## How it showed

`with_timeout(100 ms).connect(dead)` took 1.84 s.

## Cause

Neither the lookup nor the protocol was given the timeout of a call that only opens a session.

## Fix

Both take the deadline from the call's slot.

## Test

`crates/lanebreak/tests/api/deadlines.rs`: `connecting_keeps_to_a_shorter_timeout`.

    cargo test -p lanebreak --test api connecting_keeps

## Cost

None known.

## Review

An independent review read the fix and ran the first case again, which held.
