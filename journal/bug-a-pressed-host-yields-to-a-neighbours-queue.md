# A pressed host yields its link to a neighbour's queue, and long messages fail

Found as: a generated load

Status: open

## How it showed

In the simulated seed 10009310, two TCP streams keep 11 to 15 ms of queue at a port of 1 Gbit/s, and its host's one core is busy for 1.5 s. Of its long messages, 12 pulls and 2 pushes fail.
With other draws for the same load, 9 runs of 16 fail 13 to 16 calls. Without the busy core, or without the neighbour, none of 8 does. It is the same at 8abcd68a, and 3947977a fails 15.

**Whether the load fits is in doubt.** It does by the generator's model, which owes the host a third of its link. But in three runs in the lab, on four crowded cores, `tcp-dscp` failed 78 to 82 calls, and Lanebreak none.

## Cause

The host becomes pressed (rule B5) before it has learned that the neighbour's queue is ambient (B2), and a pressed host learns no ambient delay. So the cap (B4) allows for about 1 ms of queue where there are 14, and stays at about 90 KB.
That carries under a tenth of the link, for over two seconds in which no chunk is lost. The backlog keeps time short, so the host stays pressed after its core is free.

## What was tried

At a pressed host that has given up marks (B1), the cap allowed for the latest delay, if that was over the target. None of the 16 runs then fails a call, and 208 other generated loads with a neighbour have no error either way.
But the control of `a_sender_with_jitter_keeps_moving_beside_one_without` then waits 503 ms, and fails. It was the only test of the simulator that did. The change was not kept: a cap that follows the delay can feed a queue of our own, and it has had no review and no run on real processes.

## Test

An expected failure in `lab/sim/tests/sim/long_messages.rs`.

    cargo test -p lanebreak-sim --test sim beside_a_neighbour_at_a_busy_host

## Cost

None yet.
