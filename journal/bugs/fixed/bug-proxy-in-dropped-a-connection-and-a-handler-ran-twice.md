# `proxy in` dropped a client's connection, and a retry ran a handler twice

Found as: streams-1

## How it showed

`proxy in` was paused for 0.85 s while a grpc-go client made 6,000 calls with short deadlines. Another call on that channel ran twice under the advised
retry policy. One call with 2 MB of metadata did the same to its neighbours.

## Cause

h2 defends itself by ending the whole connection: for calls cancelled before they are accepted, stream errors, short `DATA` frames, empty ones, too many
`CONTINUATION`s and a header list far over its limit. A client then says `UNAVAILABLE` of calls that have run.

## Fix

The inlet uses h2 directly, with those limits off, behind a gate (`crates/grpc/src/proxy/inlet`) that bounds the same things without ending anything:

- h2 reads in short turns, and its queues are emptied after each. It reads nothing from a client that asks on and does not read the answers.
- The gate keeps HPACK's table and spells each block out, so a block of any length can be left out. Only its call fails, `RESOURCE_EXHAUSTED` and *not executed*.
- Empty `DATA` frames are dropped, and short ones are joined as they come.

A breach of the protocol still ends the connection. The gate knows from the wire which calls are open, and gives each that had started `UNKNOWN` before the close.

## Test

`crates/grpc/tests/proxies/connections.rs`: one test for each defence, and `a_breach_of_the_protocol_leaves_each_call_that_had_started_with_a_status`. In `memory.rs`,
`a_client_that_asks_and_never_reads_is_made_to_wait`.

    cargo test -p lanebreak-grpc --test proxies connections -- --test-threads 1

## Cost

Requests' bytes are copied twice more at `proxy in`, and h2 decodes each header of each call anew. `proxy in` drops a request's trailers, which gRPC does not have.

## Review

An independent review sent 15,000 calls from Go's HPACK encoder through both proxies to a server that echoed their metadata, with changes of the table's size, Huffman
coding, padding, priority, `CONTINUATION`s, cancellations and split writes. All arrived exactly, except 53 with over 1 MiB, which were refused and harmed no other.
On 6,000 connections that were sent random frames, the call that had started always got a status. A Java client's 500 calls passed, and a stream outlived its channel's shutdown.
Over a hundred `DATA` frames that hold only padding still end a connection, as a breach does: its started calls end *unknown*, which the test of breaches now checks. No gRPC library that was tried sends them.
