# A step can be shed in part

Found as: an independent review, journal-57 and record-6

Kind: Restarts, failover and the rest

Users see: In an overload of short calls, some of a step's calls can run while others end *not executed*.

## How it showed

Steps of 12 calls go to one peer, whose port narrows to a third of their rate. Nine steps had both outcomes (P25). With one call for each of 12 peers, none had.

## Cause

By reading, a step is admitted whole, but its calls leave only as their peer's window lets them. Those that have not left a round trip before their deadline end there.

## What was tried

Nothing. Admitting a step only when its window holds all of it would never admit one that is wider than the window.

## Test

An expected failure in `crates/proto/src/tests/sudden_overloads.rs`.

    cargo test -p lanebreak-proto --lib shed_whole_or_not
