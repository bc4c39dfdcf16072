# Thousands of messages from one sender wait over 500 ms for a byte

Found as: bulk-4

Status: open

## How it showed

Simulated: 10,000 messages of 100 KB from one host to 39 take 0.9 s at 10 Gbit/s, and some waited 620 to 683 ms.

## Cause

A sender's threads share one clock for fairness chunks, but each spaced them by its own count of messages. And a sender that knows
no rate took its link for 1 Gbit/s for ever.

## What was tried

Nothing yet.

## Test

`lab/sim/tests/sim/long_messages.rs`: `cargo test -p lanebreak-sim --test sim from_one_sender`

## Cost

None: nothing has changed.
