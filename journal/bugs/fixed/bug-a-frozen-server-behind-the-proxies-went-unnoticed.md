# A server that froze behind `proxy out` was noticed only by the deadline

Found as: an independent review

## How it showed

A call with no deadline to a stopped server never ended.

## Cause

Its kernel kept the TCP connection alive, and nothing asked the server itself.

## Fix

A connection with a call is probed every 0.35 s with a `SETTINGS` frame, which a server must acknowledge. `PING`s would not do, since gRPC's servers punish them.
After 1.4 s with no answer its call ends *unknown*. A call that needs a new connection is *not executed* after 1.5 s.

## Test

`crates/grpc/tests/proxies/deadlines.rs`: `a_frozen_server_ends_its_calls_and_a_short_pause_does_not`.

    cargo test -p lanebreak-grpc --test proxies deadlines -- --test-threads 1

## Cost

Availability: a server that blocks the thread that serves HTTP/2 for 1.4 s, in a long collection or in a handler of a server with one thread, now loses its open calls.
Three probes a second for each open call.

## Review

An independent review held idle streams for 8 s or more to servers of grpc-go, grpcio and Java, and none objected to the probes. A handler that slept or held Python's
lock for 3 s lost no call on grpcio 1.86, nor on the asyncio server of 1.62. On the threaded server of 1.62, holding the lock lost the open calls: that is the cost above.
Giving a server up made [a cut upload look complete](bug-grpcio-took-a-cut-upload-for-a-whole-one.md), which is mended.
