# Callers speak both IP versions

## The problem

A caller binds before it knows its peers. Python's `Endpoint()` and every Rust example bound `0.0.0.0:0`, so in an IPv6-only cluster each call ended
"it cannot be called from 0.0.0.0; bind [::]". TCP's client picks the family for each connection, and worked. The cache's client guessed a family from its
servers' names as it was made, and was wrong for good if a name resolved only later. The gRPC channel had a third rule.

## Options

| Option | Why not, or why |
|---|---|
| Change each default to `[::]:0` | `address()` would read `[::]:PORT`. Programs that pass it on, or split it at the colon, would break, and on a host with `disable_ipv6=1`, as Docker sets it, `[::1]` cannot be called. Programs that copied `0.0.0.0:0` from the guides would gain nothing |
| A new `Builder::bind_any` | The same for existing programs, and one more thing to know |
| A second set of sockets, made at the first IPv6 peer | Twice the sockets in every partition, for a rare case. Not built |
| **`0.0.0.0:0` gets dual-stack sockets, and its address reads as before** | Chosen. Go's listeners treat the IPv4 wildcard so. It mends every program at once, and the other two rules go |

A wildcard with a fixed port stays exactly what was asked for: that is a server, whose operator may have a firewall for IPv4 alone.

## A wrong first guess

With dual-stack sockets a name's IPv6 addresses became usable, and a name moves to its next address after a failed call. So one call to `localhost`
while its server on 127.0.0.1 restarted would send the next to `::1`, where nobody listens, and cost 1.8 s more. A caller that gave an IPv4 address therefore
keeps to a name's IPv4 addresses if one has a route. The price is that it does not find a server that listens on IPv6 alone, under a name that has both, on a host that routes both. It did not before either.

Addresses without a route now go last. Before, a name with both versions cost an IPv6-only host its first call.

Tests: `crates/lanebreak/tests/api/dual_stack.rs`, and `lab/networks/test_hosts.py` beside TCP.

## The route's MTU, and netlink

`route_mtu` connects a spare UDP socket and reads `IP_MTU`. That gives the least of the interface's MTU, the route's and what ICMP has reported, and needs no netlink, which sandboxes refuse.
The hand-written netlink messages for next hops and neighbours gave way to `netlink-packet-route`. Whether an interface is hardware was read from sysfs, which
in a container may show the host's namespace: a veth named `eth0` was then paced to the 10 Gbit/s that every veth claims. It is now whether netlink gives the interface a kind.
