# A server's pause amid its sweep ended the `lbgrpc` calls that had begun

Found as: an independent review of 0e476101, bindings-8

## How it showed

3,000 handlers had begun, and their server was stopped for 5 s. If that fell within a sweep, all ended `UNKNOWN` (P256).

## Cause

The server excused only a pause that fell within the sweep's sleep. And a `Join` that came just after a pause gave its trunk a lease that the sweep had yet to excuse.

## Fix

The table knows when its next sweep is due, and any time beyond that is a pause. Both the sweep and a new trunk excuse that. A trunk counts its own pauses from the same instant.

## Test

It holds the sweep up from within, with and without a `Join` meanwhile:

    cargo nextest run -p lanebreak-stream amid_its_sweep

## Cost

None.
