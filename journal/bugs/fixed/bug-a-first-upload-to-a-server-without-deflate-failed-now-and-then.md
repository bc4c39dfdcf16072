# The first upload to a grpcio server without deflate failed now and then

Found as: an independent review

## How it showed

On busy cores, 2 of 858 first uploads through a new `proxy out`, to a server without compression, ended `UNAVAILABLE`: "cannot be reached: user error: inactive stream".
A test of such an upload timed out in 1 run of 40.

## Cause

The proxy [asks which encoding the server has](bug-a-server-without-deflate-refused-every-upload.md) with a head and then a message. The server refuses at the head.
If that came before the message was queued, the failure to queue it failed the upload.

## Fix

The response alone decides. None of 2,818 has failed since.

## Test

`test_an_upload_to_a_server_without_compression_that_is_cut_does_not_look_complete`, in `crates/python/tests/test_proxies.py`. Without the fix it fails only by chance:
the thread must be held up between two statements.

    scripts/test-python -k without_compression

## Cost

None known.

## Review

An independent review read the change. A failure of the connection that the message no longer reports is still reported by the response.
