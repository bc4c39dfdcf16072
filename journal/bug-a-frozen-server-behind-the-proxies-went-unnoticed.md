# A server that froze behind `proxy out` was noticed only by the deadline

Found as: an independent review

Status: mended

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
