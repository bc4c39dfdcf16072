# Closed source ports hid that a hop drops marks or large packets

Found as: an independent review, lanes-2

## How it showed

If a firewall passed only a caller's own two ports, and a hop also dropped marked packets, the caller never connected.
If that firewall filtered outgoing ports, a hop that dropped large packets failed calls for seconds: on the virtual network, all 20 that needed a full packet.

## Cause

Every second hello had an unmarked twin, and every fourth went by the caller's own port. Those were never the same ones.

A check of the size takes eight rounds, and each went by whichever port was on trial. The stuck calls kept putting closed ports on trial, and one lost round voids a check.

## Fix

The twins change step after every four hellos, so the settled path sees both kinds in any eight. A test's next round goes by the path that has just answered.

An extra twin for the hello on the settled path was considered. It adds packets, and a suspect gets only one hello a probe, which on that path would then never be marked.

## Test

Each fails without its half of the fix.

    cargo test -p lanebreak-proto --lib -- closed_connects nothing_leaves_by

## Cost

No packet is added. Behind both faults a first call takes under 200 ms, or up to 1.3 s just after an outage of under a second.
