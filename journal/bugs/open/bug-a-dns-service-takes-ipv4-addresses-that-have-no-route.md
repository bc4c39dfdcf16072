# A service from DNS takes IPv4 addresses that have no route

Found as: an independent review of 0e476101, design-12

Kind: Restarts, failover and the rest

Users see: On a host with only IPv6, a `dns:` service whose name has both IPv4 and IPv6 addresses reaches nobody, and neither does `proxy in --peer NAME`. A plain call by that name works.

## How it showed

The review found it by reading. The test shows it on real endpoints: the service's only member is the IPv4 address, and its calls are not executed.

## Cause

`of_one_family` in `calling/service/dns.rs` keeps the IPv4 addresses if there are any, so that a host does not count twice. Unlike the code for names and for listed members, it does not ask for a route.

## What was considered

Take the IPv6 addresses if no IPv4 one has a route. But callers with different routes would then have different members, and so different owners for a key. One function should make this choice and [that for names](bug-a-name-never-moves-on-to-its-ipv6-address.md).

## Test

It passes if addresses with no route are left out first.

    cargo nextest run -p lanebreak --test services from_dns_takes_ipv6
