# `proxy in` keeps calling a member whose gRPC server is down

Found as: an independent review of 0e476101, clients-10

Kind: Restarts, failover and the rest

Users see: If one member's gRPC server is down while its `proxy out` runs, some calls through the service end `UNAVAILABLE`, not executed, though other members have room. Stop that `proxy out` too.

## How it showed

One of two members had a dead server, and the other had long calls open. 20 of 80 calls failed after all their retries.

## Cause

That refusal travels in a stream that ends well, so the service never hears of it. The member has no open calls, and wins each choice by load.

## What was considered

Nothing was built. A service avoids a member only until it answers a ping, which this one does at once. And a call can leave out only one member.
A cure needs a call to leave out every member that has refused it, or `proxy out` to refuse pings while its server is down.

## Test

    cargo nextest run -p lanebreak-grpc dead_server_refuses
