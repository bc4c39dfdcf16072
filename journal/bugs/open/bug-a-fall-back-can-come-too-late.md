# A call can end before its session has found out what the path drops

Found as: the swarm

Kind: Calls that fail though their load fits

Users see: When a path begins to drop large or marked packets, a call may fail before smaller or unmarked ones are tried. No outcome is false.

## How it showed

One of 1,000 seeds with such links fails a call, as not executed, after 1,862 ms.

## Cause

Not traced. It came with the limits that keep [congestion from passing for a broken path](../../decisions/callers-open-every-flow.md#congestion-looks-like-a-broken-path).

## Test

`a_link_that_begins_to_drop_packets_is_found_out_in_time` in `lab/sim/tests/sim/swarm.rs` is an expected failure.
