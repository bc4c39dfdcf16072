# A client's retry policy runs a handler again when `proxy in` is killed

Found as: an independent review, grpc-4

Kind: Wrong answers

Users see: If `proxy in` is killed, a client's library says `UNAVAILABLE` of calls that ran, as it does when any gRPC server dies. A retry policy then runs them again. Clients need no policy, since the proxy retries what was not executed.

## How it showed

A grpcio client retried `UNAVAILABLE`. `proxy in` was killed during a call, and restarted. The call ended OK, and its handler had run twice (P77, P86).

## Cause

The client's library makes that status when its TCP connection breaks. A dead proxy writes nothing.

## What was tried

gRPC retries no call that has had its response's headers. So the proxy was made to send headers before it made the call, in the commit "Try sending a response's headers before its call is made".
The handler then ran once. But HTTP/2 has no second set of headers, so every server's initial metadata was lost, and the interop tests failed. The status was still `UNAVAILABLE`, which a retry loop in the program would repeat.

[The need for a policy](../fixed/bug-a-stopping-server-invited-retries-through-the-proxies.md) was removed instead.

## Test

An expected failure in `crates/python/tests/test_proxies.py`:

    scripts/test-python -k a_retry_policy
