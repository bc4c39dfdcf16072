# When a caller's own MTU fell, long calls to many peers failed

Found as: an independent review, fleet-5

## How it showed

A caller sent ten requests of 100 KB a second to each of 20 peers, and its interface's MTU was lowered. Twelve calls failed (P134). With one peer none did.

## Cause

A stuck session consults its route only when it may start a test, and all sessions share the limit on those (rule T3). A test that finds a fault lifts the limit.
But the route had lowered the size already, so the test found nothing, and the next session waited for up to 400 ms.

## Fix

A route that lowers the size counts as a finding.

## Test

    cargo test -p lanebreak-proto --lib a_caller_whose_own_mtu_falls

## Cost

None measured. For two seconds after such a change, every stuck session may test its path.
