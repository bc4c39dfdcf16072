# `lbgrpc` got round a listener's TLS

Found as: an independent review

## How it showed

A key's holder with no certificate got past mutual TLS that was on the server's listener, and not in its credentials.

## Cause

`admitsAnyClient` saw only the server's options.

## Options

The listener of `crypto/tls` could be recognised by its type, and its private settings read. That misses any wrapper around it, and other checks, such as a list of allowed addresses.

## Fix

Behind any listener but a `*net.TCPListener`, every call must come by HTTP/2, unless `KeysReplaceCredentials` is set. The server logs a warning that says so.

## Test

`TestAListenerThatDemandsCertificatesIsGotRoundOnlyIfTheServerSaysSo`, which failed before.

    scripts/check-grpc-go v1.86.0

## Cost

A harmless wrapper, such as one that limits connections, now needs `KeysReplaceCredentials`. Without it, calls fall back to HTTP/2, where `Config.Allow` denies them, and calls that `Over` sends to another peer get `UNAUTHENTICATED`.
