# Each listener of an `lbgrpc` server admitted whom the other refused

Found as: an independent review, grpc-5 and grpc-6 (the warning C19). A review of the fix found rpcs-1

## How it showed

A client with no key ran, by HTTP/2, a method that `Allow` kept for `admin`. A client with no certificate ran, by Lanebreak, a method of a server that demanded one. The search for the same mistake found that tap handles were skipped too.

## Cause

Only the endpoint had the policy, and `ServeHTTP` comes after all that grpc-go's HTTP/2 transport checks.

## Fix

Under a policy, a tap handle refuses each call by HTTP/2 unless `AllowWithoutKey` admits its method. The user's own tap handle judges the calls of both listeners.
A server whose credentials may check clients refuses calls by Lanebreak as not executed, unless it has `KeysReplaceCredentials`. The client then makes the call by HTTP/2, so programs with mutual TLS keep working.
It does so only if its connection leads to the same peer: the first version would have sent a call by key to the wrong server.

The first fix missed a third door (rpcs-1): as a handler of `net/http`, the server ran no tap handle, so a caller with no key ran a guarded method as `admin`. `Server` now has a `ServeHTTP` of its own.

A server with no policy still takes unchanged clients by HTTP/2, as the guide promises. On reading grpc-go's private options, see [the decision](../../decisions/grpc-in-go.md).

## Test

Those of `go/lbgrpc/guards_test.go`:

    scripts/test languages

## Cost

A server with `Allow` must name its streaming methods and health checks in `AllowWithoutKey`. Until a server with mutual TLS opts in, each of its calls costs a refusal and then goes by HTTP/2.
