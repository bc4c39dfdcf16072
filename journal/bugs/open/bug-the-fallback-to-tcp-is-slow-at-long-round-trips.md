# The fallback to TCP is slow at long round trips

Found as: an independent review of 0e476101, C22 of its list of conditions

Kind: Waits of over 500 ms, and queues

Users see: If UDP is blocked and the round trip is 100 ms, the first call to a peer waits 1.1 s. From 200 ms, the first call with a long response fails, though its handler has run.

## How it showed

An independent review of version 0.2 measured 1.14 s at 100 ms, where the aim is under a second, and saw the first long response fail from 200 ms. [The guide](../../../docs/tcp.md#limits) was then changed to say so.

## Cause

By reading, all the steps of `crates/tcp/src/fallback.rs` come one after another: the lane's vain tries, four echoes, the connection and its handshake, and four more echoes of up to 100 ms each. Only then does the lane's own hello leave.
The bulk lane then falls back by itself. It spares three of the first echoes, and repeats all the rest.

## What was considered

Send the later echoes while the connection is being made, or let a lane that has fallen back raise the other's doubt at once. Nothing was built.

## Test

A relay delays TCP each way, and a connection's first bytes by one round trip more. The first call takes 1.14 s at 100 ms, and a first response of 200 KB fails at 200 ms. Later calls succeed.

    cargo nextest run -p lanebreak --test tcp distance::
