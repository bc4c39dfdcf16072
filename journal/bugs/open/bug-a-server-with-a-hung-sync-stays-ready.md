# A server whose sync hangs stays ready while its client waits

Found as: an independent review, ops-18

Kind: Restarts, failover and the rest

Users see: While a push's commit hangs in a sync, `/readyz` of `lanebreak serve` stays 200 for as long as the client keeps asking.

## How it showed

A commit's `fsync` was held for 14 s. `/readyz` gave 200 from 4 to 12 s into that (P184). With the client killed it gave 503.

## Cause

Each "busy" answer to the waiting client counts as its handler's progress.

## What was tried

Nothing yet. Commits could have a `WorkTracker` of their own. But a sound disk can take minutes to sync a large file, and with the tracker's two seconds each such push would take its server out of service.

## Test

An expected failure in `crates/python/tests/test_hung_disk.py`:

    scripts/test-python -k whose_sync_hangs
