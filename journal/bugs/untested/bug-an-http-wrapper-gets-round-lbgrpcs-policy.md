# An http wrapper gets round lbgrpcs policy

Found as: an independent review, bridges-3

Users see: If `lbgrpc`'s inner `server.Server` is mounted in net/http, a caller with no key passes `Config.Allow` and chooses its `lanebreak-role`.

## Cause

`ServeHTTP` of grpc-go 1.85 asks no tap handle. The cure is to check in both interceptors of `surround` too.

It repeated on real processes, and its control held. No fix or test has landed.
