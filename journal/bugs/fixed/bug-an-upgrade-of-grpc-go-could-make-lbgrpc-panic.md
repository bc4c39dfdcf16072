# An upgrade of grpc-go could make `lbgrpc` panic

Found as: a review of [its use of reflection](../../decisions/grpc-in-go.md#grpc-gos-private-options)

## How it showed

With a copy of grpc-go in which private fields were renamed, a program died of a panic in its first call. No released grpc-go does that yet.

## Cause

Each field was looked up where it was used, some of them only in a handler's goroutine.

## Fix

`private.go` lists every field, and finds them all once. If one is missing or has another type, `NewClient` and `Serve` return an error that names it, and `Over` and `ServeHTTP` refuse each call.
The inner `grpc.Server` is stopped, so that it cannot serve without its guards. A field that only servers need does not stop clients.

No such check can notice a new option that only grpc-go's HTTP/2 transport applies.

## Test

`lab/languages/test_grpc_go.py` builds a program with such a copy. `scripts/check-grpc-go` runs the package's tests with other releases.

## Cost

A process's first `NewServer` makes one call in memory, to learn the type of a stream.
