# A busy path that gets narrower and much longer at once sheds calls for seconds

Found as: an independent review

## How it showed

A caller made 5,000 calls a second of 8,000 bytes. Its path then began to drop packets of over 1,400 bytes, and to delay the rest. These are the failures among the next 20,000 calls:

| Delay each way | Only longer | Only narrower | Both |
|---|---|---|---|
| 10 ms | 0 | 0 | 0 |
| 20 ms | 0 | 0 | 19,596 |
| 40 ms | 0 | 0 | 0 |
| 80 ms | 0 | 8,451 | 14,100 |

Small changes to the prober move it between the rows: an earlier one failed 12,164 at 10 ms and 14,434 at 40 ms.

A first fix reopened the window of a path that proves narrow, and ended a slow check after three rounds. At 80 ms that left 1,116 of 15,000, and 6,560 once [a window gave up a usual rate that seemed lost](../../decisions/a-host-that-is-short-of-time.md).

## Cause

Every answer shows a loss and more delay than the least, which is how a window knows an overflow (rule R6). Congestion puts off tests of the path for 0.8 s, so the size was found only after 1.36 s.
The answers that were then under way still reported losses, and shut the window again within 50 ms.

## Fix

While 128 calls are out to a peer, an answer that only reports a loss is no sign of congestion, which would let some of them through. And for two round trips after a path proves narrow, its losses do not count.

| Calls that fail, of 15,000 | 70 ms | 80 | 90 | 100 | 120 |
|---|---|---|---|---|---|
| Before | 6,174 | 6,560 | 7,137 | 9,004 | 9,231 |
| The first change | 0 | 0 | 0 | 6,480 | 8,333 |
| Both | 0 | 0 | 0 | 0 | 558 |

At 120 ms each way, finding the size and repairing the calls takes six round trips, which is more than a load that fits may take.
Without the condition of 128 calls, the overload `port-overloads:51` left 1,816 calls unknown, for 226.

## Test

    cargo test -p lanebreak-proto --lib a_busy_path_that_narrows

## Cost

None was seen. It was not run on real processes.
