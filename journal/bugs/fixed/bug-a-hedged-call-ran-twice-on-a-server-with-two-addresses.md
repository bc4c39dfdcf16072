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

None.

## Review

An independent review found that a successor still ran both legs, since only the first to leave was remembered (doors-1). It also found that a cut of one address failed calls (doors-3).
Each leg's server is now remembered, and a withheld leg leaves after all once the other's address is silent. [That can run it twice](bug-a-hedged-call-runs-twice-if-one-of-two-addresses-is-silent.md).
