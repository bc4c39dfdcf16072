# Amid jitter, an overloaded port with a shallow buffer sheds some calls to other hosts

Found as: an independent review

Status: open

## How it showed

Every port holds 4 ms and has 10 ms of jitter, and one is offered three times what it carries. On four seeds of eight, calls that do not cross it are shed: 1,865 of 80,000 in all.
Before [the fix for the deep port](bug-a-deep-overloaded-port-now-and-then-sheds-other-calls.md) it was every seed, and 2,052.

## Cause

All calls between a few pairs of hosts are shed, for seconds. By reading, jitter lets packets go in bursts, which overflow the other ports too. A peer that has lost three calls so is held to the short target for 4 s, and jitter never meets that.

## What was tried

| | But |
|---|---|
| A short target of at least the jitter, or half of it | It sheds few of these calls or none, but `relapse-switches` at a tenth of its size failed 334 calls on eight seeds, for 26 |
| The same for probation alone | Two to four seeds of six still shed calls |

## Test

An expected failure in `lab/sim/tests/sim/fitting.rs`.

    cargo test -p lanebreak-sim --test sim calls_that_do_not_cross_a_shallow_bottleneck

## Cost

None.
