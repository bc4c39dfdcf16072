# An overloaded port now and then still sheds a few calls to other hosts

Found as: known-5

Status: mended

## How it showed

It is what remains of [the port that shed half of them](bug-one-overloaded-port-sheds-other-calls.md). With a buffer of 25 KB, 250 KB or 1 MB, or with 0.2% of loss, one or two seeds in twelve shed up to 3% of the calls that do not cross the port. Before, 42 to 49% failed.

## Cause

- One late answer put a peer on probation. Only answers end that, and its calls now waited behind 1.5 s of those to the overloaded port. So all of them were shed.
- Late answers from such peers came when callers took the full buffer for ambient delay, and sent their backlogs at once. The delay had fallen and risen again, but had not halved twice in a row.

## Fix

- Every 50 ms one step may go out of turn, if all that holds it back is a peer that loses little and has no open call (rule R7). It takes a place in the window, so it adds no load.
- Amid heavy loss, a delay that has once fallen by a third is not ambient, unless it wavers (rule R6).

On sixty seeds no such call fails, and 86 calls to the port end unknown, for 19,719 without the second part. [A shallow port amid much jitter still sheds some](bug-a-shallow-overloaded-port-amid-jitter-sheds-other-calls.md).

## Test

In `lab/sim/tests/sim/fitting.rs`, with its old load and seeds.

    cargo test -p lanebreak-sim --test sim calls_that_do_not_cross_a_deep_bottleneck

## Cost

Up to twenty steps a second overtake older ones.
