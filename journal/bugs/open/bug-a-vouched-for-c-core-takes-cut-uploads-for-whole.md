# A C core that something else vouches for takes cut uploads for whole ones

Found as: an independent review, grpc-3

Kind: Wrong answers

Users see: With `proxy out --server-checks-uploads`, a C++, Ruby or unguarded grpcio handler that does not in fact check its uploads can take a cut one for whole, as it can without Lanebreak. So can one behind a gateway in Go or Rust, unless it is grpcio and gets every method.

## How it showed

With the flag and no interceptor, grpcio stored 21 of 180 cancelled uploads as whole. C++ has taken 25 of 150 oversized ones for whole.
By reading, `proxy out` also takes a proxy that is built on hyper for tonic, and judges all the servers behind any other proxy by the one that gets its probe.

## Cause

gRPC's C core shows a failed read as the end of the requests. Only Python has [an interceptor](../../decisions/grpcio-is-cured-in-its-server.md) that mends this.

## What was tried

`proxy out` once sent a false message before each reset, with a standby process for its own death (694d3396). It still let 20 of 20 oversized uploads look whole.
No proxy can do better: the server fails that read by itself, after bytes that it must be sent if its limit is higher. So such servers are [refused by default](../fixed/bug-proxy-out-gave-uploads-to-an-unguarded-grpcio.md).
Removing the flag would shut out every C++ and Ruby server, sound or not.

[Another proxy is probed](../fixed/bug-a-gateway-hid-an-unguarded-grpcio.md), which finds grpcio behind it. That shows nothing if the proxy denies the probe or routes by method, and C++ refuses a method in no words of its own.

## Test

An expected failure in `crates/python/tests/test_proxies.py`:

    scripts/test-python -k with_the_flag_and_no_interceptor
