# A cache server lost its immutable values when a client called it by another name

Found as: an independent review of the new design, cache-5

## How it showed

Clients listed two servers by address. One store by a client that listed them by name cost both all their immutable values, against property 2. 0e476101 lost half.

## Cause

Missed removals are noted for a seat, and were told only to the server that had that seat. So a server that gave up a seat had to forget everything.

## Fix

A server keeps its former seats for as long as its view knows them. Removals for those reach it, and readers apply them too. Its ordinary values still go, since their keys have moved.

## Test

`a_client_with_other_names_for_the_servers_costs_them_no_immutable_value_and_its_deletes_hold` in `crates/cache/tests/histories.rs`. The model has no second name for a server.

## Cost

A new name is a seat that nobody knew, so the values from before the cache's last delete of an immutable key [are still lost](../open/bug-a-delete-can-cost-an-absent-cache-server-its-other-immutable-values.md).
