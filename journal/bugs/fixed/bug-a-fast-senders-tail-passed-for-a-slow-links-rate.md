# The tail of a fast sender's message passed for the rate of a slow link

Found as: a trace of [the slow senders' failed calls](../open/bug-slow-senders-keep-a-fast-one-out.md)

## How it showed

Sixteen senders had 1.2 s of backlog behind a slow uplink, and near senders brought long messages. In simulation, up to 65 of the slow senders' calls then failed in a run, and their uplink dropped thousands of packets.

## Cause

The probing flow (rule B6) ended as soon as all of its chunks were granted. Up to 3 MB were then still under way, and the common pacer counted them.
In one trace its rate went from 0.09 to 1.4 Gbit/s. It then filled the slow link's buffer, took 390 ms of its own queue for ambient delay, and stayed there.

## Fix

A probing flow that ends gets no more grants, and rejoins the others only when its credit has arrived.

| This change alone | Failed calls | Mean drops |
|---|---|---|
| One or eight near senders, 16 runs | 107 > 0 | 2,100 > 0 |
| Eight, at ports of 100 KB to 1 MB, 6 runs | 116 > 0 | 1,515 > 245 |

The wrong guess was that the plan's rate, which includes the probing flow's, was to blame. Planning without it failed 311 and 226 calls.

## Test

Both were expected failures.

    cargo test -p lanebreak-sim --test sim -- a_scout_does_not_cost several_near_senders

## Cost

That sender's next message waits for the plan after its credit has arrived, about 10 ms.
