# The backlog of an outage proved an overload

Found as: the scoreboard. [The fix of record-6](../../decisions/a-host-that-is-short-of-time.md) caused it, and no release had it.

## How it showed

Twelve seeds of `recovery/packets-800` failed 1,421 calls, where 44806875 fails 783.

## Cause

A step that is shed while answers come from behind a queue counts towards an overload, however few they are (rule R7). After an outage that is so, but the step has spent its time in the outage. Later steps were then shed after 120 ms.

## Fix

Answers must have kept coming for all of the step's wait. Six of those seeds then fail 686 calls, for 1,136, as they do if the shared window lacks the rule altogether. 44806875 has 452 there.
The rest comes and goes with any change of timing: on six seeds, [counting a silence from the latest answer](bug-a-member-that-had-just-answered-passed-for-silent.md) made two better and four worse.

## Test

    cargo test -p lanebreak-proto --lib steps_that_waited_through_an_outage

## Cost

An overload that begins with an outage is proven later.
