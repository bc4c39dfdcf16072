# Cache clients that share no server do not see each other's changes

Found as: an independent review, what is left of cache-1

Kind: Wrong answers

Users see: A cache can give a value that was replaced or deleted by a client that reached none of the old servers. Under a service, that takes a client which goes on listing only the old servers meanwhile, as with a DNS record that has not expired. With a fixed list, it is enough to replace all the servers and put them back, unrestarted, while no client is open. Clients that begin a cache at the same moment with different lists also count as two caches, until the lists agree.

## How it showed

A client stores on the members {A}, and stays open with them. Another stores on {B}. The first still finds the old values.

## Cause

Nothing that A or its client sees differs from a healthy cache in use. A rule that missed here would always miss. The writer cannot tell A either, since neither it nor any server that it reaches has heard of A.

## What was tried

[Rule 6](../../decisions/a-cache-believes-only-its-witnesses.md) cures every history in which a service's clients have the same members. The other rules cure those in which they disagree but share a server.
Rule 6 would cure fixed lists too. But it would empty every such cache whenever its clients restart, and to keep KV across that is what the engines use it for. P270 speaks only of services.

Two beginnings that share a server look just like [two caches with one reused address](../fixed/bug-two-caches-emptied-each-other-over-one-reused-address.md), which must not be joined. The model meets that in 6 of 30,000 walks with lists of addresses, and in none of as many with lists of names.

## Test

`a_client_that_never_hears_that_all_members_were_replaced_leaves_no_old_value` in `crates/cache/tests/histories.rs`. Outside the mark, the old values must go as soon as one client stores with all the servers of both.
The model has `fixed_lists_that_count_as_two_caches_get_no_stale_hit`.
