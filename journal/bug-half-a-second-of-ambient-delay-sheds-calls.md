# Ambient delay of about half a second still sheds calls

Found as: known-3

Status: open

## How it showed

It is what remains of [the window that stayed shut](bug-ambient-delay-shuts-the-window.md). On idle links, 0 to 250 ms of jitter each way fails 4% of 2,000 calls a second, on 6 seeds of 12, where 77% failed before.
Two other loads fail calls on 1 seed of 12: 150 ms with 1% of loss, and 100 ms at 200 calls a second.

## Cause

The trial takes about four round trips, which is then all of a call's time. No more than 400 ms is believed. With few calls in a round trip, jitter can also pass for a cut that worked.

## What was tried

A least window that grows with the backlog's wait helped the caller with few calls. But where 300 callers overload one port it left 45,625 calls unknown, for 4,405.

## Test

An expected failure in `lab/sim/tests/sim/fitting.rs`.

    cargo test -p lanebreak-sim --test sim a_third_of_a_second_of_jitter

## Cost

None.
