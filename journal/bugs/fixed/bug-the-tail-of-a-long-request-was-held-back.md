# The tail of a long request was held back until its handler had no time

Found as: the scene `slow`, in [the last audit](../../runs/the-last-audit.md#on-ba20095)

## How it showed

Requests of 250 KB kept a link of 400 Mbit/s full. Nine of 8 MB beside them were let in after 0.59 to 0.71 s. One had had the link for as long as those, and then waited until 1.21 s.
Its handler of 0.75 s ran, and its caller was told "unknown" (P22). In the simulator 3 lengths of 200 from 7 to 9 MB were let in 0.1 to 0.4 s late.

## Cause

A message that newer ones keep passing [is urgent sooner](bug-a-long-request-leaves-its-handler-no-time.md). It counted as passed only while it had over 9/8 of their length left, so that nearly equal messages would not.
But they go first as soon as it has any more left than they. So if a plan found it with 250 to 281 KB left, it was neither urgent nor shortest, until its turns had worn that down or only 35% of its time was left.

## Fix

The allowance of an eighth applies to the message's whole length. Of what it has left, any excess counts (rule A1).

## Test

In `lab/sim/tests/sim/long_messages.rs`:

    cargo test -p lanebreak-sim --test sim the_tail_of_a_long_request

Without the fix 2 of its 20 lengths fail. With it none of the 200 is late.

## Cost

None known. In the table of simulated scenarios only `chaos` changed, from 734 errors to 731.

## Review

An independent review undid the fix, and the test failed. It simulated both rules on 1,600 random loads of pushes and pulls, at 80 to 150% of links of 0.1 to 1 Gbit/s, with lengths that were equal or up to 100 times apart, and some slow handlers.
Of 1,870,222 calls 2,857 failed before, and 2,855 now. 18 loads had fewer errors and 13 more, of which one of each was within the link's rate. On average the median latency was the same, and the P99 up to 1% lower. The script was not kept.
The generated loads of the first 30 seeds from 0, 20,000,000 and 60,000,000 had no error under either rule, and the same latencies of long messages.
