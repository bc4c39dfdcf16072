# Closed source ports hide that a hop drops marks

Found as: an independent review, lanes-2

Kind: Calls that fail though their load fits

Users see: If a firewall admits only a caller's own two source ports, and a router also drops packets with DSCP or ECN bits, the caller never connects. If the firewall filters those ports on the way out, a router that drops large packets fails calls for seconds. Admit any source port.

## Cause

By reading: every second hello has an unmarked twin, and every fourth goes by the caller's own port. Those are never the same ones. Tests of the size go by whichever port is on trial.

## What was tried

The twins changed step after every four hellos, and a test's next round went by the path that had just answered. That was committed and undone.
On the virtual network the caller then connected in under 200 ms, or 1.3 s just after an outage, and a narrow hop failed no call of 30, for 20.
But the swarm's test of a thousand seeds with stripes failed. That was not traced, and the halves were not tried apart.

## Test

    cargo test -p lanebreak-proto --lib closed_connects
