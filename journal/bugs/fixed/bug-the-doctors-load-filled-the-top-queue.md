# The doctor's own load filled the top queue, so it missed a switch's priorities

## How it showed

`a_switch_with_priority_queues_is_told_from_one_without` failed in CI, and then in 2 runs of 18. A call at the top priority took 60 ms, for 228 at the lowest.

## Cause

On a link of 20 Mbit/s the load stood in a queue of 228 ms. After 40 ms its probes passed it at the top priority, the server said that the requests were missing, and some 140 were sent again at that priority (rule M3).
Our first guess, that rule W9 held the timed call back, was not needed to explain it.

## Fix

The doctor keeps its queue under 32 ms. At most two requests were then sent again in the runs that we read, the times were about 1 and 28 ms, and the unchanged test passed 24 runs of 24.

The transport is as it was: any caller whose requests of 2 to 8 KB queue for over 40 ms below the top priority may send such copies. Whether it sends more than 694d3396 did was not measured.
