# A status with details, whose text was not UTF-8, killed a Go server

Found as: an independent review, clients-2

## How it showed

A handler put a client's key in a status that had details. The key `caf\xe9` ended the process with a panic.

## Cause

grpc-go's `ServeHTTP` panics if it cannot marshal a status. `net/http` would recover, but `lbgrpc` did not.

## Fix

An outermost interceptor replaces the bad bytes, as HTTP/2 does, so the code, text, details and trailers all arrive. Any other panic within `ServeHTTP` itself fails only its call.
A chained interceptor would not do, since `grpc.UnaryInterceptor` comes before all of those.

## Test

`TestAStatusWithDetailsAndTextThatIsNotUTF8ReachesItsClient` in `go/lbgrpc/status_test.go`:

    scripts/test languages

## Cost

None.
