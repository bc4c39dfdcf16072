# A receiver's pauses ended its startup for seconds

Found as: an independent review, by `lanebreak scoreboard --replay crowds:127`

## How it showed

A CPU quota stops a simulated receiver for 53 ms of every 100, and its ten senders have 25 ms of jitter. Of its 210 pulls of 118 KB, 115 failed on an idle link of 10 Gbit/s. Some failed on 11 seeds of 24, and on 2 in the first release.

## Cause

The pauses hid the rate's growth for three intervals, so startup ended at 14 Mbit/s (rule B2). It was repeated only after 16 intervals, which then took 2.3 s.

## What was tried

| | Seeds of 24 with failures |
|---|---|
| Undoing the latest changes to the cap, the margin and the booking ahead. This was the first guess | 10 |
| An interval with a pause does not count as flat | 2 |
| A long interval counts as several towards the repeat | 1 |
| An interval with a pause counts as eight | 0 |
| While time is short, a pause resets the count of flat intervals | 0 |
| **After a pause, startup may be repeated at once** | 0 |

## Fix

The last, which needs no new constant. It acts only while time is short. Of the scoreboard's 285 `crowds` and `late-threads` loads it changed six, and their errors fell from 140 to 28.

## Test

`a_receivers_pauses_do_not_end_its_startup_for_good`, in `lab/sim/tests/sim/long_messages.rs`. Without the fix 26 of its 48 seeds fail.
