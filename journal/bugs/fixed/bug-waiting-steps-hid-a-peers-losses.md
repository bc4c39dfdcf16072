# Steps that waited for one peer hid the losses of the others

Found as: a trace of [steps that were shed in part](../open/bug-a-step-can-be-shed-in-part.md)

## How it showed

Steps of 12 calls went to three peers, through a port that narrowed to a third of their rate. 17,958 calls ended unknown, and 1,222 steps were shed in part. Two of the three windows stayed at 1,024 slots.

## Cause

A peer's window ignores losses if most of its calls are long requests, which hold no slot. It took every call without a slot for one, and so also those whose steps waited for another peer's window.

## Fix

Only calls that have left are counted.

| Peers | 2 | 3 | 4 | 6 |
|---|---|---|---|---|
| Calls unknown, before and after | 554; 4 | 17,958; 20 | 3,710; 10 | 356; 4 |
| Steps shed in part | 49; 25 | 1,222; 0 | 124; 0 | 0; 12 |

## Test

    cargo test -p lanebreak-proto --lib evenly_paced_steps_to_three_peers

## Cost

None was seen, but for the twelve steps in the table.
