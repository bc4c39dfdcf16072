# A large value that evicted a million small ones held up a cache's lookups

Found as: an independent review of 0e476101, kv-6, and its lead on deletes

## How it showed

With 1.2 million small values, a store of 250 MiB held another client's lookup for 0.3 s, and that client took the server for dead. The table's doubling did the same. A delete once waited 196 ms behind the copying of values.

## Cause

Eviction and rehashing ran in one piece under the store's lock. Deletes shared two threads with stores.

## Fix

A store evicts at most 512 entries at a time, and frees them without the lock. The table has 256 shards, which grow and shrink singly. Deletes and clears have a thread of their own.

A first form kept the entries in a B-tree, which needs no shards. Its store of 250 MiB took 1.6 s of the 2 s that a call has, so it was dropped.

## Test

`a_large_value_evicts_small_ones_in_slices_and_the_tiniest_stay_within_the_capacity` in `crates/cache/src/server/tests.rs`, and `a_delete_or_clear_does_not_wait_for_the_threads_that_store_values` in `crates/cache/tests/cache.rs`.
In the review's scene the slowest lookup took 14, 19, 26 and 86 ms, on a machine with a load of 40.

## Cost

That store takes 1.0 to 1.3 s, on the same machine. One that evicts several million values may run out of time, and then succeeds when it is repeated. A server has one more thread.
