# Without offloads, a sender whose link is full sends its packets again and again

Found as: bulk-6

## How it showed

At 100 Mbit/s, on a link that loses nothing, a quarter of all packets were copies, and in 2 of 6 runs calls were refused.

## Cause

A batch that goes packet by packet can fill the socket midway. The thread kept the whole batch, and began it again.

## Fix

The thread sends a batch in the parts that the socket takes at once, and keeps only what has not gone.

## Test

`crates/lanebreak/tests/links/main.rs`, as root: `cargo test -p lanebreak --test links leave_twice`

## Cost

None known.

## Review

An independent review ran the first reproduction again, unchanged, and it held. That one is heavier than the project's test, and also demands that no call fails.
