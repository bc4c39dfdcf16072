# An HTTP wrapper got round `lbgrpc`'s policy

Found as: an independent review

## How it showed

If the inner `server.Server` was mounted in net/http, as wrappers for gRPC-Web do, a caller with no key passed `Config.Allow` and chose its `lanebreak-role`.

## Cause

The guard is a tap handle, and `ServeHTTP` of grpc-go 1.85 asks none. `lbgrpc` repeated the guard in its own `ServeHTTP`, which the inner server does not pass through.

## Options

Repeating the guard in the outermost interceptors would work with older versions. But stats handlers and codecs run before those, and would still see the forged role.

## Fix

`go.mod` requires grpc-go 1.86, whose `handler_server.go` asks the tap handle, with the metadata that the handler will get. The second copy of the guard is gone.
A `replace` directive can still choose an older version. So the call in memory with which `lbgrpc` inspects grpc-go also checks that its tap handle ran, and otherwise nothing is served.

## Test

`TestACallThroughTheInnerServersServeHTTPHasNoKeyEither`, which failed with 1.85.

    scripts/check-grpc-go v1.86.0

## Cost

Programs must take grpc-go 1.86. Versions from 1.73 on used to work.
