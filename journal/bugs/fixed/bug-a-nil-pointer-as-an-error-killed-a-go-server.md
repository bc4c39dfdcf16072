# A Go handler that returned a nil pointer as its error killed the server

Found as: an independent review, grpc-2 (design-23)

## How it showed

A handler returned a nil `*fs.PathError` or `*lanebreak.Error`. The process exited 2.

## Cause

`errors.AsType` called the error's `Unwrap`, after the `recover`.

## Fix

The error becomes a `Status` before the `recover`. A value that panics even within `fmt` is described by its type.

## Test

`TestAnErrorWhoseMethodsPanicFailsOnlyItsOwnCall` in `go/serve_test.go`:

    scripts/test languages

## Cost

None.
