# grpcio's asyncio server takes a cut upload for a whole one

Found as: an independent review

Status: open

It is mended for a cancellation, a deadline, the loss of the client or of `proxy in`, a server that is paused or given up, and a drain of `proxy out`.
It is open for the death of `proxy out` itself, and the other cases listed below.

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

- `proxy out` is killed, or exits while the server has been frozen for over two seconds. The server then sees only a closed connection, as it does when a client of its
  own dies. Bytes that the server has received cannot be withdrawn, so a cut cannot be sent in advance, and holding back the last message would deadlock a two-way call.
  A second process that held every socket could write the cut, unless it died too or the proxy died within a frame. That was not built. Only grpcio can close the case.
- grpcio 1.49, or a server that has turned off both `deflate` and `gzip`. No other ending that was tried works there.
- The server's own timer fires first, because it or `proxy out` is paused for over 1.2 s across the deadline. Only withholding the deadline from the handler would prevent it.
- The server is frozen for over ten minutes with the cut still unsent, or the message was too long to be held.

## Test

`crates/python/tests/test_proxies.py`: all. The expected failures are `test_an_upload_that_the_death_of_proxy_out_cuts_does_not_look_complete`,
`test_an_upload_to_a_server_without_compression_that_is_cut_does_not_look_complete` and `test_an_upload_whose_deadline_passes_in_a_long_pause_does_not_look_complete`.

    scripts/test-python -k test_proxies

## Cost

For such uploads only: each message is passed on only when it is whole, and the server's `grpc-timeout` is 1.2 s longer than the client's, which the proxy keeps.
A handler that has stopped reading learns of a cut 0.2 s late. `proxy out` may take two seconds longer to exit.
See also [the question that the server is asked](bug-a-server-without-deflate-refused-every-upload.md).

## Review

An independent review cut 170 uploads of 10 bytes to 3 MB at random moments, on grpcio 1.62 and on 1.86, and none looked complete. Gzip and deflate from the client, and
messages of 40 MB, passed. Under pauses it found four ways in which a cut upload still looked complete. Each is mended, with a test that failed before:

- A frozen server that was given up saw only a closed connection when it woke. The connection now stays until the cut has been read.
- A pause of 0.85 s across the deadline let the server's timer, 0.5 s late, fire first. It is now 1.2 s late.
- A server that was paused in the middle of a message got a plain reset after 0.1 s. It now gets one only if it answers a probe and still takes nothing.
- A draining `proxy out` exited before such a cut was written. `Upstream::drain` waits for it.

The tests' server now has a process of its own, so that it can be paused.
A second review checked that the tests which were moved to that server assert what they did, and added the test of the long pause.
