# One silent server hides the others' values, if they had no client for a second

Found as: the price of [the fix for cache-1](../fixed/bug-a-cache-member-that-returned-had-old-values.md)

Kind: Restarts, failover and the rest

Users see: A cache lists its servers by name or by a service, and a server hears from no client for a second. That server's older values then miss until all the other servers have answered, and are lost if one of those restarts or is removed first. New values are stored as usual.

## How it showed

A client stores on the names {A, B} and closes. B dies. A new client misses A's keys too, against P71.

## Cause

A sees just the same if it was cut off, its name was pointed at another server that only B met, and it came back as B died. There a hit would be an old value. No rule can keep both promises, and a miss is the lesser harm.

## What was tried

An open client, even an idle one, keeps the servers' leases running, and one that may store [takes a silent server out of the view](../fixed/bug-a-pause-beside-a-dead-cache-server-cost-a-healthy-one-its-values.md).
So engines that stay up meet this only if one server falls silent within about a second of a pause or cut of another, or of all clients. Values are hidden and not removed, so they return with a server that was only paused.
A fixed list of addresses is exempt. With the rule taken out, the model finds a stale hit. [The decision](../../decisions/a-cache-believes-only-its-witnesses.md) says why a majority is not enough.

## Test

`a_server_that_died_while_no_client_was_open_costs_only_its_own_keys` in `crates/cache/tests/names.rs`. Outside the mark, new stores work, and everything returns with the silent server.
