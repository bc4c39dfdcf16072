# A member that had just answered passed for silent

Found as: an independent review, fleet-2 and fleet-6

## How it showed

A key's owner stalled for 70 ms after every 150 ms, and some of its handlers took 0.3 s. Of 3,542 calls by key, 231 ran on another member. Of 3,567 that failed fast, 228 ended `Unreachable`. The owner had answered 6 to 30 ms before (Q47, P22).
Calls with a backup then waited only for the backup, and timed out if that had stopped (P163).

## Cause

A watch's first tick came 100 ms after the try that had timed out, whatever the peer had answered since (rule F1). With a timeout near 100 ms, one slow handler so made a whole tick of silence at once.

## Fix

The first tick counts from the later of that try and the session's latest answer. Hellos and calls both start their watches in that one place.

## Test

Without the fix, 29 of its calls are refused.

    cargo test -p lanebreak-proto --lib silence_counts_from

## Cost

None that was measured. It draws simulated runs anew, which showed [an older bug](../open/bug-a-neighbour-amid-jitter-can-stall-a-call.md).
