# A member that announced and cancelled long requests stalled the bulk lane

Found as: the test of a member with any habits, after other fixes

## How it showed

A member announced tens of thousands of long requests a second, sent none of their chunks, and cancelled some. Another caller's long calls then ended "unknown". The bulk thread spent three quarters of its time in `offer_memory`.

## Cause

Whenever a message ended, the scheduler offered memory to every message that waited for some, though they were all over their peer's half. That was quadratic before too, but a session used to have
[only 4,022 calls](bug-a-server-ignored-calls-beyond-four-thousand.md).

## Fix

The list of those that wait holds only each flow's best message, as the list of candidates does. A flow's other messages queue behind that one anyway (rule A5).

## Test

`a_member_with_any_habits_harms_nobody` in `crates/lanebreak/tests/siege/member.rs`, unchanged. Its seed 43 failed in every run without the fix.

    cargo test -p lanebreak --test siege any_habits

## Cost

None known.

## Review

An independent review read each change of the two lists for a message that could be left out, and found none. It ran up to 4,000 messages from up to four peers through 16 MB of simulated memory:
every one that was admitted finished, as soon as before, and nothing was left. It did not run the test above.
