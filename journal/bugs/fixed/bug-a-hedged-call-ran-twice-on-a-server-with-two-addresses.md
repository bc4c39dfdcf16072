# A hedged call ran twice on a server with two addresses

Found as: a test of the same mistake in `lbgrpc`

## How it showed

A server was bound to `0.0.0.0`. A call to `127.0.0.1` with the backup `127.0.0.2` ran there twice (P36).

## Cause

Only equal addresses counted as one server.

## Fix

A leg does not leave for the `incarnation` that the other has left for, unless that one was refused.

## Test

    cargo test -p lanebreak-proto --lib both_addresses

## Cost

A server's second address is no backup for a request that has left for its first.
