# One-way messages never move on from a name's dead address

Found as: runtime-10

## How it showed

With one dead and one live address, 0 of 60 `send`s arrived. No call at all got past a dead address that was listed twice in a row.

## Cause

A name heard of a failure only when somebody took the result. And the address after the one that failed was the same again.

## Fix

The slot tells the name as it is filled. A lookup lists each address once. A call that is cancelled before it leaves counts as failed if its peer is suspect.

## Test

`crates/lanebreak/tests/names.rs`: `messages_and_calls_that_nobody_waits_for_move_on_from_a_dead_address` and `a_name_gets_past_a_dead_address_that_is_listed_twice`.

    cargo test -p lanebreak --test names

## Cost

None known.

## Review

An independent review found that a replica behind a dead first address was never reached while a quorum of others cancelled each call to it. That is the last sentence of the fix. `calls_that_a_quorum_cancels_move_on_from_a_dead_address` failed without it.
