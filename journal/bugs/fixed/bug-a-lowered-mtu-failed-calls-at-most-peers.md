# When a caller's own MTU fell, long calls failed at most of its peers

Found as: an independent review, fleet-5

## How it showed

A caller sent requests of 100 KB to 20 peers, and its interface went from 1,500 bytes to 1,450. Twelve calls failed, after up to 1.87 s (P134, P22).

## Cause

Tests of paths are rationed over all peers, until one finds something (rule T3). A session consulted its route just before its test, and so lowered its size. The test then passed, and counted as having found nothing. Only eight sessions had their turn in a call's time.

## Fix

A route that has narrowed is a finding too. The other two places that consult a route are not rationed.

## Test

Without the fix, 12 of its 20 calls fail.

    cargo test -p lanebreak-proto --lib own_mtu_falls

## Cost

For two seconds after such a change, each stuck session may test its path.
