# A client could tell a Go handler any role in `lanebreak-role`

Found as: an independent review, clients-3 and operator-5

## How it showed

A client with the key of `reader` sent `lanebreak-role: admin`, and the handler's metadata said so. An honest caller's role was missing there.

## Cause

Only `crates/grpc` knew the rule, and `lbgrpc` copied every header.

## Fix

Calls by Lanebreak pass through `crates/grpc`. The HTTP/2 listener drops the header, before any of the user's code.

## Test

`TestTheMetadataHasTheKeysRoleWhateverTheClientClaims` in `go/lbgrpc/guards_test.go`:

    scripts/test languages

## Cost

An `lbgrpc` server behind `proxy out` no longer sees the role that the proxy states, since it cannot tell the proxy from any other client. Such a server should use `grpc.NewServer`.
