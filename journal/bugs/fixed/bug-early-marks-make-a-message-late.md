# Early ECN marks make one megabyte miss its deadline on an idle link

Found as: known-9

## How it showed

In one swarm seed, marks in the first 150 ms cut a flow's window to 8 KB and end slow start. It then grows by one chunk a round trip, though time is short and nothing is marked.

## Cause

Slow start resumes only after a stray loss, and not after marks (`bulk/scheduler/mod.rs`).

## Fix

While time is short, slow start resumes after a cut for marks once the flow meets no queue (rule B1).

## Test

In `lab/sim/tests/sim/swarm.rs`.

    cargo test -p lanebreak-sim --test sim marks_alone_make_no_megabyte_late

## Cost

Where jitter delivers packets in bunches larger than the port, far more are dropped. The simulated `starve` with 1 ms of jitter drops about
165,000 packets for 2,455, and fails no call for 1,187.

## Review

An independent review found that this fix is most of why [sixty receivers](../open/bug-crowded-links-miss-their-aims.md) stall for longer. Without it, the case of 1,000 messages has 51 ms on seven seeds of ten. With it none is under 141 ms.
No call fails there, so the fix stays.
