# A host that was catching up from a pause refused calls

Found as: the scoreboard. [The limit of a saturated host](../../decisions/a-host-that-is-short-of-time.md) caused it, and no release had it.

## How it showed

Twelve seeds of `recovery/paused-200` failed 588 calls, where 44806875 fails 5. With rule R9 switched off, six of them failed none, for 72.

## Cause

The limit began when the open calls were over 1.2 s of work, by the rate of a single period. A host that catches up has slow periods. One began its limit at about 300 calls, and answered 978 a second in the next period.

## Fix

Until calls do take 1.2 s, the limit begins only at 3 s of work. Five seeds that had failed 552 calls then failed none. With 1.9 s they failed 144, and with the better rate of two periods 132.

## Test

    cargo test -p lanebreak-proto --lib one_slow_period

## Cost

A true overload is limited later, so more of its first calls end unknown. [The decision](../../decisions/signs-that-mislead-a-caller.md) has the figures.
