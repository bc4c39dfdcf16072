# Jitter beside a neighbour's queue sheds a host's short calls

Found as: a generated load

Kind: Waits of over 500 ms, and queues

Users see: With 24 ms of jitter at every port, a host whose port other programs' TCP fills now and then has a message stall for about 0.7 s. It no longer sheds calls.

## How it showed

In the simulated seed 30020244, every port has 24 ms of jitter, and two TCP streams fill one host's port of 1 Gbit/s, which holds 1 MB. Of the load's 5,339 calls 1,119 fail, and a message stalls for 1.8 s.
All are that host's calls, and 1,106 are short ones that end *not executed*. With other draws, 7 runs of 8 fail over 1,100. Without the jitter, or without the neighbour, none of 3 fails any.

It was the only one with errors among 307 generated loads with a neighbour. It fits by the generator's model, and was not run beside `tcp-dscp`.

**Most of the failures have gone** with [the credit for whole heads](bug-a-little-loss-sheds-calls-of-several-packets.md), and this seed now fails no call. It still stalled for 1.6 s, and 2 draws of 48 shed about 750 calls.

## Cause

Traced with that credit. Round trips are 45 to 95 ms. At about 0.4 s that host's caller sees one burst of losses, probably from the neighbour's slow start. Its estimate of jitter rises from nothing by one sample in 128, and stands at 5 to 9 ms.
So the losses seem to have queued, and pass for a shallow buffer (rule R6). The short target is 2 ms over the least round trip, which nearly every answer misses. The window falls to one, and only the backlog's wait opens it again, a second later.
A session that is not yet trusted has a target of 4 ms, which is probably why the credit helps.

## What was tried

| | Calls that fail in 48 draws, of 256,272 | Draws that stall | Unknown in 600 drawn overloads, of 15,530,676 |
|---|---|---|---|
| Without the credit | 39,045 | 43 | 479,682 |
| As it is | 1,518 | 44 | 483,199 |
| The mean fall begins as a plain mean, so that jitter is known sooner | 4 | 31 | 746,006 |
| The same, but as if 15 samples had shown none, and not 3 | 1,521 | 38 | not run |
| The short target is no less than the jitter | 775 | 42 | not run |
| The plain mean and that target | 1 | 8 | 1,084,093 |

None was kept. The two that stop the shedding hide real overflows, and leave 54% and 124% more calls unknown.

## Fix

[A peer's tight target ends halfway through AIMD](../../decisions/windows-that-stay-shut.md), unless an overload has been proven. None of the 24 draws stalls or fails a call.

## Test

In `lab/sim/tests/sim/long_messages.rs`, beside the other generated loads with a neighbour. The seed itself fails without the credit, and some of 24 other draws without the fix.

    cargo test -p lanebreak-sim --test sim beside_a_neighbour_amid_jitter

## Cost

An overloaded port may overflow once more before its callers begin to shed.
