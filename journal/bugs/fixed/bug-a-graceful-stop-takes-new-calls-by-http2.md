# A graceful stop took new calls by HTTP/2

Found as: an independent review

## How it showed

While `lbgrpc`'s `GracefulStop` waited for a unary call, it took new calls by HTTP/2. A new stream then kept it from returning.

## Cause

The listener stays open until the calls that came by Lanebreak have ended.

## Options

grpc-go's own `GracefulStop` would send `GOAWAY`, but cannot come first: it cuts off calls that came by `ServeHTTP`, as Lanebreak's do. Closing the listener would end `Serve` early, and leave open connections as they were.

## Fix

`admitWithoutKey` refuses as `UNAVAILABLE` once the server has begun to stop.

## Test

`TestAGracefulStopThatWaitsForAUnaryCallRefusesNewCallsByHTTP2`, which failed before.

    scripts/check-grpc-go v1.86.0

## Cost

Until the last unary call ends, a client by HTTP/2 gets that status and no `GOAWAY`. So its balancer does not yet move away.
