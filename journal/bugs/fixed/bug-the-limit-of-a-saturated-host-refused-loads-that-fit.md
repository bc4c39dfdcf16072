# The limit of a saturated host refused loads that fit

Found as: an independent review, loads-4 and loads-1. [The limit](../../decisions/a-host-that-is-short-of-time.md) caused both, and no release had them.

## How it showed

Both callers were stopped for 60 ms of each 100. One had 480 tasks that called in a loop through a slow link, in 0.92 s a call. After one pause of 0.3 s it was refused 2,600 times a second, for good (P22).
The other overloaded one server's link, and up to 30 of its 35 calls to an idle server were refused (P25).

## Cause

A host counted as short of time if its answers waited 16 ms on average, though it was idle whenever it ran. And the limit aimed at a delay of 0.4 s, so a load with a longer one kept it in use.

## Fix

A host that reads an eighth of its answers within 2 ms is not late. The limit aims at 1.2 s, which is what a load that fits may take (rule R9).

## Test

    cargo test -p lanebreak-proto --lib -- closed_loop_that_fits otherwise_idle

## Cost

Much of what the limit had gained, since the longer backlog makes each call dearer.
