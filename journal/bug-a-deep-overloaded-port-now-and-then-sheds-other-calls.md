# An overloaded port now and then still sheds a few calls to other hosts

Found as: known-5

Status: open

## How it showed

It is what remains of [the port that shed half of them](bug-one-overloaded-port-sheds-other-calls.md). With a buffer of 25 KB, 250 KB or 1 MB, or with 0.2% of loss, one or two seeds in twelve shed up to 3% of the calls that do not cross the port. Before, 42 to 49% failed.

## Cause

By reading: a peer that is put on probation by mistake leaves it only by its answers, and its calls wait in one line with those to the overloaded port.

## What was tried

Letting such a call go without a slot, once its turn had come, gained nothing clear. Not tried: a line for each peer, which steps of many peers make hard.

## Test

An expected failure in `lab/sim/tests/sim/fitting.rs`.

    cargo test -p lanebreak-sim --test sim calls_that_do_not_cross_a_deep_bottleneck

## Cost

None.
