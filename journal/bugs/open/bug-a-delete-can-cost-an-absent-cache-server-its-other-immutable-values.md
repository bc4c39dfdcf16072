# A delete can cost an absent cache server its other immutable values

Found as: what is left of an independent review of 0e476101, kv-2, by the developer's reading

Kind: Lost data

Users see: A cache's server that returns to the list, or to its clients, loses all its older immutable values if the others cannot say which ones were deleted meanwhile. That happens if no listed server knew of it by its present name when any immutable key was deleted, or if silent servers have missed about 500 KB of deleted keys. A list that has never been edited is not affected.

## How it showed

The list was {A, B}. B restarted, and a client with the list {B} deleted one immutable key. Under {A, B} again, A had none of its values.

## Cause

A delete is noted, key by key, for each silent server that may have held the key. For a server that nobody knows of, there is only the date of the last delete. And the notes are bounded, since every server has them all.
In both cases the choice is between losing values and giving a deleted one.

## What was tried

Before, a server that was silent while it was out of the list lost everything, with no delete at all. A log of all deletes at each owner would cover unknown servers, but only until it too ran over.
It would do so in any cache that deletes much, and each edit would then clear servers that had missed nothing. It was not built.

## Test

`a_delete_costs_a_server_that_the_cache_had_forgotten_no_other_immutable_value` in `crates/cache/tests/histories.rs`. Outside the mark, new values stay.
