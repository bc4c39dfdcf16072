# Early ECN marks make one megabyte miss its deadline on an idle link

Found as: known-9

Status: open

## How it showed

In one swarm seed, marks in the first 150 ms cut a flow's window to 8 KB and end slow start. It then grows by one chunk a round trip, though time is short and nothing is marked.

## Cause

Slow start resumes only after a stray loss, and not after marks (`bulk/scheduler/mod.rs`).

## What was tried

An independent review's sketch resumed it after marks too. That passed this test, and failed `sixty_receivers…`, which passes only on its own seed. A floor under the cuts for marks did not mend it.

## Test

An expected failure in `lab/sim/tests/sim/swarm.rs`.

    cargo test -p lanebreak-sim --test sim marks_alone_make_no_megabyte_late

## Cost

None yet.
