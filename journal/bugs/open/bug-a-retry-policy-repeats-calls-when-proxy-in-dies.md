# A client's retry can run a handler again when `proxy in` is killed

Found as: an independent review, grpc-4 and relays-4

Kind: Wrong answers

Users see: If `proxy in` is killed, or paused past a gRPC client's keepalive, the client reports `UNAVAILABLE` for calls that may have run. A retry then runs the handler a second time.

What to do: Retry `UNAVAILABLE` only for methods that are safe to repeat. A gRPC retry policy is safe only if it reaches a restarted proxy with the same address, user and `/dev/shm`.

Proof: The client's own library makes up that status when its connection breaks, so a dead proxy cannot change it. gRPC gives a call no ID, so a program's retry looks like a new call. A policy's retry says that it is one, but not how its first attempt ended. One whose first attempt found no proxy, and never ran, has the same bytes.

Other tools: With no proxy, a grpcio client with a retry policy also ran a call twice when its server was killed (tried).

## How it showed

It is what is left of [the retries that reach a successor](../fixed/bug-a-retry-policy-repeated-calls-after-proxy-in-restarted.md). A grpcio client had the addresses of two proxies, and retried `UNAVAILABLE`. The first was killed during a call, whose handler then ran twice (P77, P86).
So did one whose proxy was paused for 3 s, with a keepalive of 1 s (relays-4).

## Cause

The client's library makes that status when its TCP connection breaks. A dead proxy writes nothing, and no other hears of its death. A program's own retry is a new call, and has no mark at all.

## What was tried

gRPC retries no call that has had its response's headers. So the proxy was made to send headers before it made the call, in the commit "Try sending a response's headers before its call is made".
The handler then ran once. But HTTP/2 has no second set of headers, so every server's initial metadata was lost, and the interop tests failed. The status was still `UNAVAILABLE`, which a retry loop in the program would repeat.

[The need for a policy](../fixed/bug-a-stopping-server-invited-retries-through-the-proxies.md) was removed instead.

A review of the proof noted that a policy's retries could all be refused, unless this proxy had ended their first attempt. That was built, in the commit "Try refusing every policy's retry whose earlier attempt ended elsewhere".
Both expected failures then passed. But `test_a_retry_policy_outlasts_an_orderly_restart_of_the_inlet` ended `UNKNOWN`, for a call that had never run. So would that of any client which starts before its proxy.
The guide allows a policy only for methods that are safe to repeat, so the change would fail the programs that follow it, to guard those that do not. To exempt such methods the proxy needs a list of them, which is a new setting. A program's own retry would stay in any case.

Counting a connection that breaks with open calls as a death was not built. Each client that exits amid a call would stop the retries of all others, and a proxy that wakes may read the retry before it sees the break.

## Test

Expected failures in `crates/python/tests/test_proxies.py`:

    scripts/test-python -k a_retry_policy
