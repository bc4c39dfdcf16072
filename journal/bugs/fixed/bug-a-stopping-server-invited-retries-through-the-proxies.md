# A server that stopped invited retries through the proxies, and clients needed a policy that made them

Found as: an independent review, grpc-4

## How it showed

Under faults, 97 of 13,134 grpcio calls ran and then ended `UNAVAILABLE`. 22 had the server's own "Cancelling all calls", and 75 had lost `proxy in`.
A client had to retry that code to outlast a restart, and a retry policy cannot look at `lanebreak-outcome`.

## Cause

`proxy out` took every status from its server for the handler's. And only the client could repeat a call that was not executed.

## Fix

`proxy in` retries what was not executed, for two seconds or `--wait`. It keeps a copy of the request until then, so uploads are retried too.
`proxy out` turns `UNAVAILABLE` into `UNKNOWN` if its server has sent `GOAWAY`. [A client that keeps its policy](../open/bug-a-retry-policy-repeats-calls-when-proxy-in-dies.md) is still open.

## What else was tried

The first plan was to know the server's status by its words. But grpcio 1.62 and 1.86 also said "enter idle", "max connection age", "ping timeout" and "settings timeout". In all ten trials `GOAWAY` came first.
Retrying until the deadline by default would hide a dead server, or a wrong key, for as long.

## Test

    cargo test -p lanebreak-grpc --test proxies retries
    cargo test -p lanebreak-lab --test proxy when_the_server_crashes
    scripts/test-python -k invites_no_retry

## Cost

A call to an absent or full server takes up to two seconds to fail, in about nine attempts. `proxy in` copies up to 8 MiB of each request, in 256 MiB that calls share.
A handler's own `UNAVAILABLE` becomes `UNKNOWN` while its server drains.
