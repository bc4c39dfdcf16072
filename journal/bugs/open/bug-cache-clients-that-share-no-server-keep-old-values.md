# Cache clients that share no server do not see each other's changes

Found as: an independent review, what is left of cache-1

Kind: Wrong answers

Users see: A cache client can get a value that another client has replaced or deleted, if the two clients' lists of servers have no server in common. That happens when all servers are replaced while one client still has the old DNS record, or when a fixed list is replaced and put back while no client is open. Clients that start a cache at the same moment with different lists also miss each other's changes, until the lists agree.

What to do: Use keys that name their contents, so that no value needs replacing, as the connectors for vLLM and SGLang do. Otherwise replace servers a few at a time, and restart a server before you put it back.

Proof: No message passes between the two groups of clients and servers. The old group sees exactly what it would see if nothing had changed.

Other tools: memcached also gives the old value (tried).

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
