# Thousands of messages from one sender wait over 500 ms for a byte

Found as: bulk-4

## How it showed

Simulated: 10,000 messages of 100 KB from one host to 39 take 0.9 s at 10 Gbit/s, and some waited 620 to 683 ms.

## Cause

A sender's threads share one clock for fairness chunks, but each spaced them by its own count of messages. And a sender that knows
no rate took its link for 1 Gbit/s for ever.

## Fix

The count is of all threads' messages, and the rate is the most that the sender has lately sent. Once a fairness grant has waited 23 ms,
such chunks take up to half of the link, since a receiver would otherwise take the sender for absent and grant nothing else (rule G7).
The longest waits are now 125 to 237 ms; 182 to 293 for 20,000 of 50 KB; and 349 to 430 for 10,000 of 10 KB at 1 Gbit/s.

## Test

`lab/sim/tests/sim/long_messages.rs`: `cargo test -p lanebreak-sim --test sim from_one_sender`

## Cost

A receiver can have up to half of a sender's link at the top priority with fewer messages than before. The median of those 10,000 is 510 ms for 460.

## Review

An independent review ran the first reproduction again, unchanged, and it held.
