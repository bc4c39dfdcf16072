# With grpc-go 1.86, `lbgrpc` took calls by Lanebreak for ones without a key

Found as: the first run of `lbgrpc`'s tests with the newest grpc-go

## How it showed

A server with `Allow` denied every call. Without it, a handler's metadata lacked `lanebreak-role`. Five tests failed.

## Cause

That release's `ServeHTTP` runs the tap handle, which is the guard of the HTTP/2 listener.

## Fix

The handle passes a call that the bridge has admitted, so the user's own handle also still runs once.

## Test

The ordinary tests cover it, since `lbgrpc` now [requires 1.86](bug-an-http-wrapper-gets-round-lbgrpcs-policy.md).

    scripts/test-python lab/languages -k 'lbgrpc and (role or policy)'
    scripts/check-grpc-go

## Cost

None.
