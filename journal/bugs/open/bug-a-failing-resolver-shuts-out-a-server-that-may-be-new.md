# While the resolver fails, its last answer is not used for a server that may be new at its address

Found as: the price of [never calling a stranger](../fixed/bug-a-failing-resolver-lets-a-stranger-be-called.md), and what is left of second-2 and tenants-3

Kind: Restarts, failover and the rest

Users see: While DNS fails, calls by name or through a service end *not executed* if their server has restarted since the last good answer. So do a caller's first calls to a server behind address translation, or at an address that its host got after the server started. While DNS is slow, such calls wait.

## How it showed

A server restarts in place during an outage of DNS. It cannot be called until DNS is back, against Q44 and P164.

## Cause

The caller gets the very same packets if the address has passed to another server with the same key. A call must then not run (P17), and an error is the lesser harm.

A server can say for how long its host has had an address, but not for how long an alias has led to it. Nor can one that is denied netlink. An address that came after the server's start counts from the next hello that the server gets.

## What was tried

| Design | Result |
|---|---|
| Use the last answer for any server | 8,422 of 38,343 calls ran on a stranger, in the audit's scene `resolvers` |
| Use it for a process that is older than the answer | 30 of 30 calls [ran on a standby](../fixed/bug-a-floating-address-led-to-a-stranger.md) to which the address had floated |
| Use it for a server that has had the address since before the answer | Kept |

Only a server that knew its own names could tell the rest apart, and that needs a setting.

## Test

Three expected failures. Outside the marks, a server that has been called before outlives the resolver.

    cargo test -p lanebreak --test services -- restarts_in_place_while alias_that_was_never_called address_came_late_outlasts
