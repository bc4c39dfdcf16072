# A rotation of keys kept a successor from taking calls over

Found as: an independent review, fleet-1

## How it showed

A server was killed, and was back in 0.8 s with its watermarks. Meanwhile its caller took the second step of a rotation. All ten calls that the old server never saw ended *unknown*, and its service avoided the member for 1.9 s (P220, P121).

## Cause

A hello named the previous session only if that had the same key. So the caller never learnt that the session was lost, nor its watermark.

## Fix

A hello always names it. Under another key, it is lost only if the welcome has another `incarnation`. Servers need no change.

## Test

    cargo test -p lanebreak-proto --lib first_key_has_changed

## Cost

None.
