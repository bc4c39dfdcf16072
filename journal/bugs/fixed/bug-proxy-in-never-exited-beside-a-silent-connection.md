# `proxy in` never exited on SIGTERM while a silent connection was open

Found as: streams-13

## How it showed

With no call open, it drained for ever beside a TCP probe that said nothing, or an idle client that was stopped.

## Cause

It waited without limit for the client's preface, or for its answer to the shutdown's `PING`.

## Fix

After the signal new calls are *not executed*, and a connection is closed once it has had no started call for a second. A call counts until its status has been written,
and the socket is closed only when nothing in it is unsent, so a client that is slow to read loses nothing.

## Test

`crates/grpc/tests/proxies/draining.rs`: `a_drain_waits_for_a_client_that_has_yet_to_read_and_for_no_silent_connection`.

    cargo test -p lanebreak-grpc --test proxies draining -- --test-threads 1

## Cost

A call that crosses the `GOAWAY` on its way is refused, where it was served. A silent connection delays the exit by about six seconds.

## Review

An independent review stopped sixteen clients of grpc-go and grpcio for 9 s across a drain, with responses of up to 60 KB to come. The proxy exited meanwhile, and each
client got its whole response when it woke. Beside a silent connection and one in the middle of a frame, the proxy exited after 6 s.
