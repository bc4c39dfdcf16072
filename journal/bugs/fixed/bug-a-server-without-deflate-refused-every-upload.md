# A grpcio server that had turned `deflate` off refused every upload through `proxy out`

Found as: an independent review

## How it showed

Each upload failed with `UNIMPLEMENTED`, "Compression algorithm 'deflate' is disabled". And once such a server had answered a unary call, its successor's uploads
were no longer [cut safely](bug-grpcio-took-a-cut-upload-for-a-whole-one.md), even with `deflate` on.

## Cause

`proxy out` marks uploads to gRPC's C core as `deflate`. It relied on `grpc-accept-encoding` to learn better, which the refusal does not carry, and it never forgot.

## Fix

The refused call cannot be repeated, since the core starts its handler. So the server is first asked, with a call to a method that does not exist, for `deflate` and
then for `gzip`. Connections that are open together share the answer, so it ends with the server's run.

## Test

`crates/python/tests/test_proxies.py`: `test_an_upload_that_finishes_is_complete`, `test_each_run_of_a_server_gets_uploads_in_an_encoding_that_it_has`.

    scripts/test-python -k test_proxies

## Cost

The first upload after `proxy out` has had no connection to such a server takes a round trip or two more. The server's interceptors, and a handler for all methods,
see a call to `/lanebreak.Proxy/CheckEncoding`. The refusal is known by the encoding's name in its text.

## Review

An independent review put the question to asyncio servers of grpcio 1.49, 1.62 and 1.86, with `deflate` on and off, whose interceptors denied it, raised, or served every method. The refusal was always recognised.

It found that the usual authenticating interceptor, which gives the call a unary handler that aborts, never answered, because the question had no message. The first upload waited 2 s, and
with a shorter deadline it failed and left the next to ask again. The question now carries the message that cannot be decompressed, so the core ends the call as soon as it is read:
`test_an_upload_does_not_wait_for_a_server_that_denies_other_calls`. A handler for all methods that neither reads nor answers still causes that wait.

A second review saw that test fail without the message. It asked threaded and asyncio servers, with three sets of encodings, whose handler for all other methods was unary or streaming, and served or denied.
In all 24 the first upload took under 0.1 s, and no handler was given the message.
