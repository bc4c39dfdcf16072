# A failure in the middle of a long message reaches the client as `INTERNAL`

Found as: an independent review

Kind: Restarts, failover and the rest

Users see: Through the gRPC proxies, a call that fails in the middle of a message of over 16 MiB can end `INTERNAL` instead of with its own status. That happens when the proxy's 1 GiB of buffers is full.

## How it showed

Through the proxies, a response that broke off in a message of over 16 MiB lost its status and its outcome to the client's own parse error.

## Cause

gRPC cannot take back part of a message, so `proxy in` holds each until it is whole. It held at most 16 MiB.

## What was tried

Longer messages now share 1 GiB, which mends all but those that find no room there. Holding those too would let a server make `proxy in` keep 4 GiB for each call,
of a message that its client would refuse. Making them wait would let one stopped reader stop other calls, and refusing them would fail calls that work.
A reset carries no outcome, and padding would deliver a false message.

So each way out breaks something else. A message that is not held cannot be taken back. One that is held takes room until its reader reads, the room is bounded, and a
reader that stops may neither stop nor fail another call. A temporary file only moves the bound: where it lies in memory, as in many containers, it could get the proxy killed,
and elsewhere it puts messages on disk in the clear. That was not built. The status that is left is never `not-executed`, nor one that clients retry by default.

A reset with an unassigned code, which tonic reads as `UNKNOWN`, was built in place of the trailers. It lost the status's text and outcome. And it would harm grpcio's client, which takes that reset for `INTERNAL`,
while it reports trailers in the middle of a message as they are. It was not kept. So the bug shows only in clients that, like tonic, put their own parse error first.

## Test

`crates/grpc/tests/proxies/cut_messages.rs`: `a_failure_in_a_message_of_40_mib_reaches_the_client_as_it_is`.

    cargo test -p lanebreak-grpc --test proxies cut_messages -- --test-threads 1

What is left is an expected failure in `crates/grpc/src/proxy/tests.rs`, `a_failure_in_a_long_message_that_finds_no_room_leaves_its_client_no_part_of_it`.

    cargo test -p lanebreak-grpc --lib finds_no_room

## Cost

`proxy in` may hold 1 GiB more, and a long message starts for its client only when all of it has arrived.
