# Closed source ports hide that a hop drops marks

Found as: an independent review, lanes-2

Kind: Calls that fail though their load fits

Users see: If a firewall passes only a caller's own two ports, and a hop also drops marked packets, the caller never connects. If that firewall filters outgoing ports, a hop that drops large packets fails calls for seconds. Admit any source port.

## Cause

By reading: every second hello has an unmarked twin, and every fourth goes by the caller's own port. Those are never the same ones. Tests of the size go by whichever port is on trial.

## What was tried

Nothing yet. A twin for the hello that goes by the settled path should mend the first.

## Test

    cargo test -p lanebreak-proto --lib closed_connects
