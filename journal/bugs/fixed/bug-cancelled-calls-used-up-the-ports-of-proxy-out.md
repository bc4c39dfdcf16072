# One client's cancellations used up the ports of `proxy out`, and others' calls were refused

Found as: an independent review

## How it showed

With the server on an address other than loopback's, 4,000 ephemeral ports and 32 grpc-go callers that cancelled their streams, a quarter of another client's calls were
*not executed*: "Cannot assign requested address". By arithmetic, Linux's default range lasts up to 470 cancellations a second.

## Cause

[A cancelled call closes its connection](bug-one-client-stalled-all-others-at-proxy-out.md), which then kept its port for a minute in `TIME_WAIT`.

## Fix

`proxy out` closes its connections with a TCP reset. Nothing on them is still wanted by then, except the cut of an upload to gRPC's C core, which is waited for.

## Test

`crates/grpc/tests/proxies/isolation.rs`: `cancelled_calls_leave_no_port_taken`.

    cargo test -p lanebreak-grpc --test proxies no_port

## Cost

A server may log a connection that was reset, after its `GOAWAY`.

## Review

An independent review finished uploads with 0 to 3.6 MB more to a paused grpcio server, and then cancelled them or let the server be given up, so that the reset came with bytes unread.
In ten cases the handler had every message or was cancelled. None took a part for the whole.
