# The proxies fail some odd calls that grpcio carries

Found as: an independent review, layers-4 and leads of the reviews of the layers and the bindings

Kind: Restarts, failover and the rest

Users see: Through the proxies a call fails if it has metadata that HTTP/2 forbids, such as `upgrade` or `connection`. Its status says so.

## How it showed

Such a request ended `INTERNAL` with no outcome, and such trailers turned any status into `UNKNOWN` (P83, P86). Between a grpcio client and server, both pass as they are.

## Cause

The h2 library enforces RFC 9113.

## What was tried

[The odd methods](../fixed/bug-the-proxies-cut-a-method-at-its-hash.md) and [long binary trailers](../fixed/bug-the-proxies-failed-long-binary-trailers.md) are mended.

`proxy in` now finds the five names in a request, however HPACK spells them, and ends the call `INVALID_ARGUMENT` and not executed, with the name. A response with one is still `UNKNOWN`, and gives the likely reason.
So the reproduction's two calls still fail, but say why. Dropping the fields, as HTTP's proxies do, was not built: it would lose an application's metadata without a word.

Nor was carrying them. h2 has no switch for its checks, in reading or in writing, so each proxy would have to rewrite header blocks both ways.
Changing a name's last byte on the socket would keep HPACK's tables in step. But the only such spellings of `upgrade` are valid names, which would fail instead. And RFC 9113 forbids a proxy to pass these headers on.

A later look found one way round the tables: h2 writes a *sensitive* value as a literal that no table keeps, so a stand-in name could be rewritten on the way out. It was not built either.
Both proxies would have to buffer and parse all that h2 writes, and `proxy out` all that it reads, by estimate 200 lines. And a tonic server would then reset such a call, which turns today's "not executed" into "unknown".

## Test

An expected failure in `crates/python/tests/test_proxies.py`:

    scripts/test-python -k an_odd_call

The statuses have their own:

    cargo test -p lanebreak-grpc --test proxies a_forbidden_name
