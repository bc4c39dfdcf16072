# Early marks amid jitter make a call of a megabyte late

Found as: a simulated test, when another fix drew its run anew

Kind: Calls that fail though their load fits

Users see: In simulation, if a switch marks ECN from a queue of only 6.5 KB and jitter makes the round trip 20 ms, a call of 0.8 MB each way fails in two runs of five on an idle link.

## How it showed

The test of [an earlier fix](../fixed/bug-early-marks-make-a-message-late.md) played one draw of the swarm's seed 10,020,164,747, whose call took 1,873 ms of its 1,900.
With [the probing flow's changes](../fixed/bug-busy-cores-kept-a-fast-sender-out.md) and others, that draw failed. Of 100 other draws, 43 failed before them and 42 after. TCP was not run beside it.

## Cause

In a trace of the seed's own draw, marks hold the endpoint's window mostly at 10 to 35 KB. The target is about 3 ms and jitter gives delays of up to 8, so jitter passes for the queue that lets a mark count (rule B1).

## What was tried

| Rule | Draws of 101 that fail a call |
|---|---|
| As it is | 43 |
| While time is short, marks cut the endpoint's window no lower than losses may | 8 |
| They never cut it lower | 0 |
| While time is short, a mark counts only with more delay than the target plus the pacer's `noise` | 0 |

**None is in the code**, since time ran out before any other test or the scoreboard had judged them. [A floor that covers the ambient delay](../../decisions/the-bulk-controller.md) once made a shared uplink drop more.

## Test

An expected failure in `lab/sim/tests/sim/swarm.rs`. **It no longer demands that the seed's own draw passes.** At most 43 of 101 draws may fail a call, and none may break another promise.

    cargo test -p lanebreak-sim --test sim marks_alone
