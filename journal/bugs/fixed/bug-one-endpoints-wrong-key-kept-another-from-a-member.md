# One endpoint's wrong key kept another from a healthy member

Found as: an independent review, mixed-9

## How it showed

Two endpoints shared a service. One had a key that a member refused, and called it while it restarted. The other then could not call that member for 28 s.

## Cause

A member is avoided for every endpoint, but was probed only by the first that complained.

## Fix

Each endpoint that calls the service meanwhile probes too, and any answer ends the avoidance.

## Test

`crates/lanebreak/tests/services/sharing.rs` failed before the fix.

## Cost

A probe from each endpoint, and a lock for each call while any member is avoided.
