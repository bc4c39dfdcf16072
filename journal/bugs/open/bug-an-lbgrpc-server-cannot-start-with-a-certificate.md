# An `lbgrpc` server cannot start with a certificate

Found as: an independent review of 0e476101, tools-12

Kind: Restarts, failover and the rest

Users see: With a certificate, `Serve` of an `lbgrpc` server fails with "cannot bind TCP: Address already in use". By the code, `LANEBREAK_TCP=true` does the same. With a key and UDP it serves.

## How it showed

The guide's server was started with `LANEBREAK_CERTIFICATE`, `LANEBREAK_PRIVATE_KEY` and `LANEBREAK_CA`.

## Cause

`go/lbgrpc/server.go` opens its endpoint at the address of the HTTP/2 listener, and an endpoint with a certificate binds TCP there too.

## What was tried

Nothing yet. The two must share the listener: Go would accept, and hand Lanebreak the connections that offer its ALPN name or begin with its first byte. The C interface has no way to take a connection.

## Test

An expected failure in `go/lbgrpc/certificates_test.go`, `TestAServerWithACertificateServesOnItsOnePort`.
