# A service's cache misses its older values after a second in which no client ran

Found as: the price of [never giving an old value under a service](../fixed/bug-caches-that-never-meet-keep-each-others-old-values.md), and tenants-6

Kind: Lost data

Users see: If every client of a cache is closed or paused for a second, clients of a `Service` miss the ordinary values from before. Clients with a fixed list still find them. If the members change while the only open clients may just look up, new clients miss until the next store, or for good if a member was added and then any left.

## How it showed

A client stores through a service, and closes. Two seconds later a new one misses every key, against P69.

## Cause

The servers see just the same if the service passed to others meanwhile, and the keys were changed there. A hit would then be an old value, against P270. No rule can keep both ([proof 1](../../decisions/a-caches-past-is-dated-facts.md#what-no-design-can-do)), and a miss is the lesser harm.

## What was tried

Any client that has been used and stays open keeps the values, even one that is idle or may only look up. It also speaks afterwards for a time in which a server was paused or cut off, and so do the clients that follow it.
A longer lease would make each first store wait as long. [The decision](../../decisions/a-cache-believes-only-its-witnesses.md) says why a file's time is no proof.

Only the source could speak for a time with no client, and DNS has no history. The servers cannot watch it, since they know no service and may send nothing.
To believe them anyway is the rule of a fixed list of names, for which the model needs an excuse for just this history.

## Test

`a_cache_that_nobody_uses_keeps_its_values` in `crates/cache/tests/histories.rs`. Outside the mark, an idle client and a fixed list must keep every value. The test that begins `a_cache_that_grows_beside` has the readers' case.
