# grpcio's asyncio server takes a cut upload for a whole one

Found as: an independent review

Status: open

It is mended for a cancellation, a deadline, and the loss of the client or of `proxy in`. It is open for the death of `proxy out` itself.

## How it showed

A handler's `async for` over its requests ended without an error when the call was cut, so the code after the loop ran. It does the same without the proxies.

## Cause

grpcio's asyncio server takes any read that fails for the end of the requests, and gRPC's C core reports the failed read before the cancellation.

## What was tried

With a handler waiting in a read, on grpcio 1.86, each of these looked like a clean end in 10 tries of 10: a reset with each of eight codes; closing or resetting the
connection; `GOAWAY`; trailers; a breach of the protocol; the server's own deadline; half a message; and a message that is too long, or has unknown flags.

A whole message in the same write as the reset makes the core report the cancellation first, but the handler gets that message. If it is marked as compressed and
cannot be decompressed, the handler gets nothing and is cancelled. The request must have a `grpc-encoding`, or cores up to at least 1.76 deliver the message as it is.

So `proxy out` now does that, for a request that has not all arrived when it is passed on, and only to a server that shows by its settings that it has the C core
(`crates/grpc/src/proxy/upstream/c_core.rs`). It held with grpcio 1.62, 1.71, 1.76 and 1.86. It rests on an order that the core does not document, which the test pins.

It does not help where the proxy cannot write those bytes, or they do not work:

- `proxy out` is killed, or gives up a frozen server. The server sees only a closed connection. Nothing that the proxy sends beforehand can mark that as unclean,
  short of holding back the last message, which would deadlock a two-way call.
- grpcio 1.49, or a server that has turned `deflate` off.
- The server does not take the rest of a message within 0.1 s, or the message was too long to be held.

## Test

`crates/python/tests/test_proxies.py`: `test_an_upload_that_is_cut_does_not_look_complete`, and as an expected failure
`test_an_upload_that_the_death_of_proxy_out_cuts_does_not_look_complete`.

    scripts/test-python -k test_proxies

## Cost

For such uploads only: each message is passed on only when it is whole, and the server's `grpc-timeout` is 0.5 s longer than the client's, which the proxy keeps.
A server that has turned `deflate` off refuses them until `proxy out` has seen one response of its.
