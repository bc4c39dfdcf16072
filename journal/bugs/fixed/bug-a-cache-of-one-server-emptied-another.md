# A cache of one server emptied another, whose server had got its old address

Found as: a developer's reading of the fix for last-1

## How it showed

A server of a large cache restarted at an address that a cache of one server still listed. The small cache's client used it first. The large cache then lost the values of all its other servers.

## Cause

Two caches are joined when a writer lists all the members of one, since they may be halves of one cache that began apart. One address is all the members of a cache of one server.

## Fix

A lineage records the `dns:` name or the file that it began from. Caches that began from two different ones are not joined.

Caches whose members the application lists have no such name, and are still joined. To keep those apart would risk an old value for the sake of misses.

## Test

`a_cache_of_one_server_that_takes_anothers_for_its_own_costs_that_cache_no_other_value` in `crates/cache/tests/histories.rs`.

## Cost

Nine bytes in each view.
