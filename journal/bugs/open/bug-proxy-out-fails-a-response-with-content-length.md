# `proxy out` fails a response whose headers have `content-length`

Found as: the search for more of [the same fault in requests](../fixed/bug-the-proxies-fail-a-call-with-content-length.md)

Kind: Restarts, failover and the rest

Users see: If a gRPC handler behind `proxy out` sends the header `content-length`, and that is not the response's length, its call ends `UNKNOWN`. The status names the header.

## Cause

h2 checks that value against the body, as RFC 9113, section 8.1.1, demands of a proxy. It has no setting for that.

## What was tried

Nothing was built. `proxy in` renames the field before h2 reads it, since it rewrites every header block anyway. `proxy out` rewrites none, and would need the same machinery on each of its connections.

## Test

    cargo nextest run -p lanebreak-grpc a_responses_content_length
