# In a burst of 12,000 responses, messages go up to a second without a byte

Found as: audit-6

## How it showed

On real processes, up to 10,948 of 24,000 responses of 9 KB went over 500 ms between two bytes, at 1 Gbit/s, where a packet for each takes 150 ms. None failed. The simulator shows 0.39 s on idle cores, and 0.52 to 0.72 s on busy ones.

## Cause

Inferred from the sketch: fairness grants are due every 25 us, and a thread that wakes late may make up only 200 us of them, at both ends (`bulk/fairness.rs`).

## Fix

Once a message has waited 250 ms, turns take half of the link, and a late receiver may make up for a cap's worth of them. Turns of one
flow also share a send each way, and a sender speeds up when a fairness grant has waited (rules G6 and G7).

## Test

In `lab/sim/tests/sim/fitting.rs`.

    cargo test -p lanebreak-sim --test sim twelve_thousand_responses_at_one_instant_all_keep_moving

## Cost

See [the backlog of pages](bug-a-backlog-of-pages-feeds-itself.md), whose fix this is a part of.

## Review

The scene `burst` held in [one run of the audit](../../runs/audit-after-the-first-fixes.md). An independent review found that like bursts [waited over 500 ms under loss](bug-lost-turns-made-a-message-wait-a-second-round.md), which is now rarer.
