# `doctor` advised an MTU that it refused

Found as: an independent review, keeper-11

## How it showed

Behind a hop of 576 bytes it said "Use --mtu 566", and then failed with that MTU itself (P128).

## Cause

A session's search may settle a little below the path's size, and so below the least MTU.

## Fix

It reports no less than that least.

## Test

    cargo test -p lanebreak-lab --test operating small_mtu

## Cost

None.
