# The proxies fail some odd calls that grpcio carries

Found as: an independent review, layers-4 and leads of the reviews of the layers and the bindings

Kind: Restarts, failover and the rest

Users see: Through the proxies a call fails if it has metadata that HTTP/2 forbids, such as `upgrade` or `connection`, or binary trailers of over 768 KiB.

## How it showed

Such a request ends `INTERNAL`, and such trailers turn any status into `UNKNOWN` (P83, P86). Between a grpcio client and server, all of these pass as they are.

## Cause

The h2 library enforces RFC 9113. And the proxies' limit of 1 MiB counts binary metadata in Base64, which two C cores do without.

## What was tried

The odd methods [are mended](../fixed/bug-the-proxies-cut-a-method-at-its-hash.md). For the rest nothing was built. h2 has no switch for its checks, in reading or in writing, so each proxy would have to rewrite header blocks both ways.
Changing a name's last byte on the socket would keep HPACK's tables in step. But the only such spellings of `upgrade` are valid names, which would fail instead. And RFC 9113 forbids a proxy to pass these headers on.

## Test

An expected failure in `crates/python/tests/test_proxies.py`:

    scripts/test-python -k an_odd_call
