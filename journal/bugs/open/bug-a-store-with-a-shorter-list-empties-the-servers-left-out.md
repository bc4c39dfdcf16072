# A store by a client with a shorter list empties the servers that it leaves out

Found as: an independent review, what is left of names-6

Kind: Restarts, failover and the rest

Users see: A cache client that stores with a list that lacks some of the servers empties those, even if its role may not delete or clear. Lookups do no harm.

## How it showed

One client fills {A, B}. Another, with the list {B} and only `cache.store`, stores one key. A is then empty.

## Cause

That is also how A leaves. The writer may from then on replace any of A's keys on B, so A must forget them. The servers cannot tell a wrong list from a new one.

## What was tried

A permission of its own for moving keys would leave the engines of `deploy/cache.yaml`, which have only `cache.store`, unable to store after any change of members. Such a role can in any case overwrite or evict every value.
Lookups, other spellings of the same servers, and roles that may only read [no longer cost any value](../fixed/bug-a-caches-old-or-stray-client-emptied-it-or-missed-for-good.md).

## Test

`a_store_by_a_client_that_leaves_a_server_out_costs_no_other_value` in `crates/cache/tests/histories.rs`. Outside the mark, a role that may only read removes nothing, and the listed server keeps its values.
