# Logging the local address killed a Go server at its first call

Found as: an independent review, clients-7

## How it showed

An interceptor called `peer.LocalAddr.String()`, or a stats handler did so with its `ConnTagInfo`. The process died of a nil pointer.

## Cause

`lbgrpc` gave `ServeHTTP` no local address, and left it out again when it replaced the peer.

## Fix

Both have the listener's address.

## Test

`TestHandlersAndStatsHandlersSeeTheLocalAddress` in `go/lbgrpc/status_test.go`:

    scripts/test languages

## Cost

None.
