# Jitter beside a neighbour's queue sheds a host's short calls

Found as: a generated load

Status: open

## How it showed

In the simulated seed 30020244, every port has 24 ms of jitter, and two TCP streams fill one host's port of 1 Gbit/s, which holds 1 MB. Of the load's 5,339 calls 1,119 fail, and a message stalls for 1.8 s.
All are that host's calls, and 1,106 are short ones that end *not executed*. With other draws, 7 runs of 8 fail over 1,100. Without the jitter, or without the neighbour, none of 3 fails any.

It was the only one with errors among 307 generated loads with a neighbour. It fits by the generator's model, and was not run beside `tcp-dscp`.

## Cause

Not traced. With the long messages left out, one run of three still fails 964 calls, so the bulk lane is not needed for it.
It may be [jitter that is taken for a queue](bug-half-a-second-of-ambient-delay-sheds-calls.md), at a much shorter delay.

## What was tried

Nothing yet.

## Test

An expected failure in `lab/sim/tests/sim/long_messages.rs`, beside the other generated loads with a neighbour.

    cargo test -p lanebreak-sim --test sim beside_a_neighbour_amid_jitter

## Cost

None yet.
