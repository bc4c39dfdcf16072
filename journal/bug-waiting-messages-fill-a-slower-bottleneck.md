# Behind a bottleneck slower than the NIC, waiting messages fill it at the top priority

Found as: pages-2

Status: open

## How it showed

Simulated: 50 stores behind an uplink of 1 Gbit/s send 70% of it, in pages, to a host that knows that its link has 25 Gbit/s. Short
calls had a P99 of 16,537 us, for 49 unloaded.

## Cause

The share for fairness chunks was taken of the link's known rate, and a fifth of that can be more than all of the bottleneck.

## What was tried

Nothing yet.

## Test

`lab/sim/tests/sim/pages.rs`: `cargo test -p lanebreak-sim --test sim waiting_pages`

## Cost

None: nothing has changed.
