# A grpcio server that had turned `deflate` off refused every upload through `proxy out`

Found as: an independent review

Status: mended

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
