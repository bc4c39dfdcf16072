# A cache of one server can empty another, whose server has got its old address

Found as: a developer's reading of the fix for last-1

Kind: Lost data

Users see: Two caches share a key. A server of the first restarts at an address that the second still lists as its only server. If the second cache's client calls it first, the first cache loses the ordinary values on all its servers.

## Cause

Two caches are joined when a writer lists all the members of one. The larger then forgets every key that the smaller may have changed, and one server may have changed any.
It looks just like one service that went from {A} to {B} to {A, B}, with a client that missed the middle step. There the old values must go ([proof 5](../../decisions/a-caches-past-is-dated-facts.md#what-no-design-can-do)). Immutable values now stay, unless the small cache has removed one.

## What was tried

A lineage recorded the `dns:` name or the file that it began from, and caches of two sources were not joined. That mended this bug.
But clients of one service may each have a file of their own, and last-1 then gave 97 old values of 200 again. Misses are the lesser harm, so it was taken out.

A server that was used alone and then joins a cache does the same harm, unless it has restarted. Even then it does if a new client reaches it before any running member, since its file is then all that the client knows of the cache.

A key for each cache rules out the first case.

## Test

`a_cache_of_one_server_that_takes_anothers_for_its_own_costs_that_cache_no_other_value` in `crates/cache/tests/histories.rs`. Outside the mark, the large cache must keep new values.
