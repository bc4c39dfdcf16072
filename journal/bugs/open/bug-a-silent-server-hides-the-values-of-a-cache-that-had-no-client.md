# One silent server hides the others' values, if they had no client for a second

Found as: the price of the fixes for [cache-1](../fixed/bug-a-cache-member-that-returned-had-old-values.md) and [kv-4](../fixed/bug-old-values-came-back-under-a-list-of-addresses.md)

Kind: Lost data

Users see: A cache has a fixed list, and for a second every client is closed or paused. If a server falls silent in that time, the others' older ordinary values miss until it answers. They are lost if it restarts without its file in `/dev/shm`, as in a new container, or if a list of names drops it first. New values and immutable ones are not affected.

What to do: Use immutable keys, or keep one client open.

Proof: The other servers and the next client see just the same if the list was edited to that server alone, their keys were changed there, and the list was put back. A hit would then be an old value.

Other tools: memcached gives the hit, and so the old value (not tried).

## How it showed

A client stores on {A, B} and closes. B dies. A new client misses A's keys too, against P71.

## Cause

[Proof 2](../../decisions/a-caches-past-is-dated-facts.md#what-no-design-can-do). No design can keep both P71 and Q110, and a miss is the lesser harm.

## What was tried

A running client, even an idle one or one that may only look up, speaks for the time in which it runs. A server that was already silent before need not answer. Values are hidden and not removed, so they return with a server that was only paused.
A server leaves its view in a file, so its successor can answer for it. `lanebreak cache` does that, and `Server::succeeding` in Rust.
Lists of addresses used to be exempt, and gave old values.

## Test

`a_server_that_died_while_no_client_was_open_costs_only_its_own_keys` in `crates/cache/tests/names.rs`, and its twin for addresses and `a_restart_while_no_client_runs_costs_no_other_servers_values` in `histories.rs`.
Outside the marks, new stores work, everything returns with the silent server, and a restart with the file costs nothing.
