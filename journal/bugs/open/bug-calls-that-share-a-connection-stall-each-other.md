# Short of descriptors, calls through `proxy out` can stall each other

Found as: an independent review

Kind: Restarts, failover and the rest

Users see: When `proxy out` or its server has no descriptor left, or beyond 20,000 open calls, calls share connections. An upload that no handler reads can then stall the others. Raise `ulimit -n`.

## How it showed

A `proxy out` with descriptors for one connection carried two uploads that no handler read. Another client's call of 50 KB then got no answer (P84).
It is what remains of [one client's stalling all others](../fixed/bug-one-client-stalled-all-others-at-proxy-out.md).

## Cause

Calls share connections once the proxy or the server has no descriptor left, or beyond 20,000 connections. Bytes that no handler reads use up the server's window for the whole connection.

## What was tried

A call now shares a stalled connection only if all are stalled (`a_call_that_must_share_a_connection_gets_one_that_is_not_stalled`). That does not help one whose connection stalls later.
Refusing a call that would have to share was built. Nothing then stalls, but calls that the server could serve end as `UNAVAILABLE`, and both tests of `calls_share_connections_when` fail. That is worse: sharing harms only beside a reader that has stopped.
Keeping each call to a part of the window was not built. A server need not give any window back until it has read much of it, so a call that is held to less could stall though it is read.

## Test

An expected failure in `crates/grpc/tests/proxies/isolation.rs`: `handlers_that_stop_reading_hold_up_no_call_that_shares_their_connection`.

    cargo test -p lanebreak-grpc --test proxies shares_their_connection
