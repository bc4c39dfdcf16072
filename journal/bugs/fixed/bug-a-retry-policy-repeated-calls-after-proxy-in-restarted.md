# A client's retry policy ran a handler again after `proxy in` was killed and restarted

Found as: an independent review, grpc-4

## How it showed

A grpcio client retried `UNAVAILABLE`. `proxy in` was killed during a call, and restarted. The call ended OK, and its handler had run twice (P77, P86).

## Cause

The client's library makes that status when its connection breaks, and the new proxy took the retry for a new call.

## Fix

A policy's retries have the header `grpc-previous-rpc-attempts`. For 150 s after a `proxy in` has died at its address, its successor ends those as `UNKNOWN`, which is what is known of them.
It learns of the death from a file in `/dev/shm`, which each proxy locks, and removes after its drain.
At first another user's file, which cannot be removed, counted anew at every start (relays-6). Now it does not count.

| Also considered | Why not |
|---|---|
| Sending the response's headers first, after which gRPC retries nothing | It was built. Every server's initial metadata was lost |
| Refusing each retry whose earlier attempt this process has not seen | It would fail the calls that a policy carries over an orderly restart, which never ran |
| Having the server remember what it has run | A retry does not say of which call it is one, equal requests are common, and a service may send it to another member |

[A retry that reaches another proxy](../open/bug-a-retry-policy-repeats-calls-when-proxy-in-dies.md) still runs.

## Test

    scripts/test-python -k a_retry_policy
    cargo nextest run -p lanebreak-grpc succession

## Cost

In those 150 s every retry and hedge of a client's policy fails, even of a call that never ran. First attempts, and the proxy's own retries, go on. A proxy that dies and has no successor leaves an empty file.
