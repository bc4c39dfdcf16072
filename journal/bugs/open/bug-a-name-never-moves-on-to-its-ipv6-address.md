# Calls by name never move on to its IPv6 address

Found as: an independent review of 0e476101, reports-6

Kind: Restarts, failover and the rest

Users see: If a name has both an IPv4 and an IPv6 address, and its server listens only on the IPv6 one, a default endpoint never reaches it, and `ping` and `doctor` fail. Bind the caller to `[::]:0`, or give the address.

## How it showed

A default endpoint failed 79 of 79 calls in 10 s, all to IPv4. An endpoint on `[::]:0` got through, and so did a service that listed the name. The guide to failover says that the next address is used after a failure.

## Cause

`look_up` in `calling/names/reachable.rs` keeps only a name's IPv4 addresses if one has a route, and `resolve` in the command line's `network.rs` does the like.
[The decision](../../decisions/callers-speak-both-ip-versions.md) accepted that, since moving on after any failed call would cost a call wherever a server listens on IPv4 alone.

## What was considered

Probe the other version once the first is suspect, as a service does for a member. Keeping both addresses is not enough: `a_failed_call_does_not_move_a_name_to_ipv6_where_its_server_may_not_listen` forbids that move.
One function should choose among a name's addresses for names, for members and [for `dns:`](bug-a-dns-service-takes-ipv4-addresses-that-have-no-route.md).

## Test

It passes if the IPv6 addresses are kept.

    cargo nextest run -p lanebreak --test services move_on_to_ipv6
