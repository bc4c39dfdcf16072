# Behind `proxy out`, a frozen worker among busy ones is found late

Found as: an independent review of 0e476101, suspects-14

Kind: Late ends and late starts

Users see: Behind `proxy out`, if several processes share a port and one with few calls freezes, its calls end up to 0.35 s later for each 64 calls that are open in all. Beside 2,000 that is 11.5 s, and not two.

## Cause

Each call has a connection, and 64 of them are probed in each 0.35 s, so that [idle calls cost little](../fixed/bug-idle-streams-through-the-proxies-fill-cores.md). The proxy cannot tell which process has which connection (P82).

## What was considered

Nothing was built. To probe every connection in each interval is what cost too much before. A cure must probe each process and not each connection, so each server would have to say which process it is.

## Test

    cargo nextest run -p lanebreak-grpc only_call_of_a_frozen_process
