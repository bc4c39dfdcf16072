# Cache clients that share no server do not see each other's changes

Found as: an independent review, what is left of cache-1; and an independent review of the new design, cache-7

Kind: Wrong answers

Users see: A cache client can get a value that another client has replaced or deleted, if no running server has been in both clients' caches and answers both. That happens when all servers are replaced while one client still has the old DNS record, when a fixed list is replaced and put back while no client is open, or when a partition parts two clients that have different lists. A common server that has just restarted without its file in `/dev/shm` does not count, and nor does one that another running cache has taken. Nor does a common address, if another host had it for a time and the first then came back with its old file.

What to do: Use keys that name their contents, so that no value needs replacing, as the connectors for vLLM and SGLang do. Otherwise replace servers a few at a time, and restart a server before you put it back.

Proof: No message passes between the two groups of clients and servers. The old group sees exactly what it would see if nothing had changed.

Other tools: memcached also gives the old value (tried).

## How it showed

A client stores on the members {A}, and stays open with them. Another stores on {B}. The first still finds the old values.

## Cause

Nothing that A or its client sees differs from a healthy cache in use. A rule that missed here would always miss. The writer cannot tell A either, since neither it nor any server that it reaches has heard of A.

## What was tried

[Attestation](../../decisions/a-caches-past-is-dated-facts.md) cures every history in which a service's clients have the same members. The facts cure those in which they disagree but share a server.
A service's rule would cure fixed lists too. But it would empty every such cache whenever its clients restart, and to keep KV across that is what the engines use it for.

A server that restarts with nothing is a new one. If a client with another list finds it first, that begins a cache and stores at once, and the old clients learn of it only at their next heartbeat, or never if the server restarts again.
Having every new cache's first ordinary store wait 1.5 s would close that. It was not built.
If the other list has a running cache of its own, the history is just that of [two caches with one reused address](../fixed/bug-two-caches-emptied-each-other-over-one-reused-address.md), which must not be joined.

A successor's file speaks for the time in which it was down. If another host had its address then, a client of that host alone has changed keys unseen (cache-7).
A successor that remembers only from its own start was built, and cured that. But every plain restart between two jobs then cost the other servers their ordinary values, so it was taken out ([proof 6](../../decisions/a-caches-past-is-dated-facts.md#what-no-design-can-do)).

Clients that began one cache at the same moment with different lists used to count as two caches. A lineage now counts as the client's own if one of its founders has a seat there.

## Test

`a_client_that_never_hears_that_all_members_were_replaced_leaves_no_old_value` in `crates/cache/tests/histories.rs`. Outside the mark, the old values must go as soon as one client stores with all the servers of both.
The model has `a_server_that_restarts_with_nothing_into_another_list_leaves_no_stale_hit` and `an_old_file_does_not_vouch_for_a_time_in_which_another_host_had_its_address`.
