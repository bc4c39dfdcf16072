# A name whose IPv4 and IPv6 addresses were two caches gave old values

Found as: an independent review, names-5 and journal-24

## How it showed

One client had no IPv4 route. After another client's confirmed store and delete, it read both old values.

## Cause

The two addresses were taken for one host's, and each client used the first that it could reach.

## Fix

A client asks at both addresses. If two processes answer, the one that it does not use is treated as a member that has left, under [the five rules](../../decisions/a-cache-believes-only-its-witnesses.md), and forgets its keys.
Refusing such a name was the other option. It would not have helped the client that sees only one of the two.

Clients of which none reaches both servers are [the open bug](../open/bug-cache-clients-that-share-no-server-keep-old-values.md).

## Test

`a_name_whose_two_families_are_two_servers_gives_no_old_value` in `crates/cache/tests/names.rs`, which failed without the fix.

## Cost

If nothing listens at a name's second address, a new client's first batch waits one `timeout` for it, and the client goes on probing it.
