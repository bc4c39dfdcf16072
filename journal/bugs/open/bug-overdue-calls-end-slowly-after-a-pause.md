# A caller that wakes ends its overdue calls slowly

Found as: an independent review of 0e476101, outages-6

Kind: Late ends and late starts

Users see: If a caller is paused with tens of thousands of calls open, the last of them ends up to 0.2 s after it wakes. Over TCP that takes 25 ms.

## How it showed

A caller on one core woke with 45,000 calls overdue. In four runs of four, the last ended 125 to 205 ms after a sleeping thread of the same process woke, and TCP's after 18 to 26 ms. That is 4 us a call, for 0.5.

[The audit of version 0.2](../../runs/the-audit-of-version-0.2.md#what-was-broken) had seen 1,309 overdue calls end up to 112 ms after their host woke, and a message with a timeout of 4 ms take 346 ms.

## Cause

Ending a call costs too much, and no one part of that is large. The allocator has 17% of the profile, and the timers' heap 5%. By the errors and the profile, both the watchdog and the lane end each call.

## What was tried

The review tried 1,024 timers in a pass, ending about 256 calls in a pass, [letting a backlog end by its deadlines](bug-a-dead-racks-backlog-is-refused-all-at-once.md), and [wider bundles](bug-a-backlog-makes-short-calls-no-cheaper.md). None changed the time.

## Test

It pauses a real endpoint with 12,000 calls open, and counts allocations and frees until each has given its error. They are over three a call, of which one frees the call's slot.
So it counts only the largest part of the profile, and a fix must also be timed.

    cargo nextest run -p lanebreak --test frugality overdue
