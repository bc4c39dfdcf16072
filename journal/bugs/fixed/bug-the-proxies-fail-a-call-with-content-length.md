# The proxies failed a call with `content-length`

Found as: an independent review

## How it showed

A call whose metadata had `content-length` was reset. A gateway sends that if it passes on the headers of the request that it serves.

## Cause

h2 checks that value against the body. To gRPC it is only metadata.

## Options

Refusing it like `upgrade` would also fail the clients that state the true length. Dropping it would lose metadata in silence.

## Fix

`proxy in` renames each such field before h2 reads it, and gives the name back afterwards. [A response's](../open/bug-proxy-out-fails-a-response-with-content-length.md) still fails its call.

## Test

`a_requests_content_length_is_metadata_like_any_other` sends each of HPACK's spellings. Before, the first never reached its server.

    cargo nextest run -p lanebreak-grpc a_requests_content_length

## Cost

One more pass over a request's header names.
