# One overloaded port sheds the calls to other, idle hosts

Found as: known-5

Status: open

## How it showed

0.2 to 0.7% of the calls that do not cross the bottleneck fail on a quiet network, and 45 to 50% with 1 ms of jitter. TCP fails none.

## Cause

The short target that one port earned applies to every peer, so any round trip 2 ms over the base puts that peer on probation. A step in the backlog is not looked at again until it is shed.

## What was tried

An independent review's sketch had waiting steps look every 100 ms whether their peers were clear. Four runs of six passed, but the backlog left in a burst, which broke two tests of overload.
Not tried: keeping the short target only for peers that have themselves lost a try.

## Test

An expected failure in `lab/sim/tests/sim/fitting.rs`.

    cargo test -p lanebreak-sim --test sim calls_that_do_not_cross_the_bottleneck_go_on

## Cost

None yet.
