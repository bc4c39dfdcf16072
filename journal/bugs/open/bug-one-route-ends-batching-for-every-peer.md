# One route ends batching for every peer

Found as: an independent review of 0e476101, design-14

Kind: Restarts, failover and the rest

Users see: If the route to one peer refuses batches of packets (GSO), as some tunnels do, the socket that sent to it sends packet by packet to every peer from then on. Long messages then take more processor time. A warning is logged.

## How it showed

The review found it by reading. No real route that refuses batches was at hand, so nobody has seen it on one, or measured what it costs.

## Cause

`send_or_split` in `crates/udp/src/send.rs` clears the socket's own flag after one `EIO` or `EINVAL`, and nothing sets it again.

## What was considered

Remember the refusal for the peer's address or route, or try a batch again now and then. Never remembering it costs a failed system call for each batch on a host that has no offloads at all.

## Test

A socket that sends no checksums by IPv4 has its batches to an IPv4 peer refused, and not those to an IPv6 peer. The test passes if the flag is left set.

    cargo nextest run -p lanebreak-udp a_route_that_refuses
