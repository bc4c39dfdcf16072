# Go's gRPC calls skipped a limit on headers, and mishandled credentials and four other options

Found as: an independent review, clients-12 and clients-14 (and part of the warning C19, and a lead on `authz`). A review of the fix found rpcs-6

## How it showed

Per-call credentials got no `RequestInfo`, and their status was replaced. `WithPerRPCCredentials` and `MaxHeaderListSize` had no effect. A compressed response ended `INTERNAL`, and `SetSendCompressor` failed.
`UnknownServiceHandler` was never reached, and a header that had been sent was lost at a deadline.

## Cause

grpc-go does all of these in its HTTP/2 transport, which neither `ServeHTTP` nor a last interceptor passes through.

## Fix

`lbgrpc` does each as that transport does. Credentials that need security travel only on an endpoint with keys.
Sending `grpc-accept-encoding` was not enough, since `ServeHTTP` ignores it, so an interceptor tells the server. grpc-go does not list its compressors, so a client offers only those of five usual names that it has.
The review's scene sends 20 MB of metadata and wants `INTERNAL`. That is refused sooner, as `RESOURCE_EXHAUSTED`, by the limit of 1 MiB that every gRPC call has.

By its code, grpc-go's `authz` interceptor refuses a call whose context has no connection, and a call by Lanebreak had none. It now has one, with its addresses (`TestTheAuthorizationInterceptorFindsAConnection`). `authz` itself was not run.

The first fix missed the token of `WithCredentialsBundle`, and a client's `WithMaxHeaderListSize` (rpcs-6). It also left room in a full map of headers for one more, where the library adds two (`TestMoreKeysThanTheLibraryCanHoldAreRefused`).
The reproduction clients-14 sends 20 MB of metadata, which now meets Lanebreak's own limit of 1 MiB first, as `RESOURCE_EXHAUSTED`. A copy that sends 20 KB holds.

## Test

`TestOptionsHaveTheSameEffectAsOverHTTP2` and `TestCredentialsThatNeedSecurityTravelOnlyWithKeys` in `go/lbgrpc/options_test.go`:

    scripts/test languages

## Cost

A client that gives the same credentials to both its connection and its call now sends them twice, as on HTTP/2.
