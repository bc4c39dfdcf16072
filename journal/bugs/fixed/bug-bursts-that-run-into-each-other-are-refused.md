# Bursts of long requests that run into each other are refused in part

Found as: an independent review

## How it showed

In simulation, one caller makes 4,000 requests of 9 KB every 45 ms, with a timeout of 0.3 s. That is two thirds of the link. At a server with 128 MiB of `memory_bytes`, 1,749 calls of nine bursts fail, and with 1 GiB none.
So do 6,000 every 60 ms with a timeout of 0.6 s, from the ninth burst on. It was not tried on real processes.

## Cause

A long request that finds its session full is ignored, and comes again. If the next burst begins before all have, the session counts as full without a break, as in an overload.
The time that a request must have left in order to wait then [grows past its timeout](bug-a-burst-of-long-requests-with-a-short-timeout-is-refused.md) (rule O7).

A trace shows that the requests do wait long. The session holds about 2,400, which the link carries in 17 ms. Those that were ignored come again all together, 40 ms later, since calls that left together retry together (R4).
So the session is full and empty by turns, and the newest burst takes the room first. The oldest request waits longer with each burst.

## What was tried

Three rules for when that count begins again. These loads fail under each. Two more attempts ran on fifteen loads, of which six fit the link. Calls refused:

| Bursts | As it is | Counting from the oldest request that still waits | That, and first retries spread over the second half of their timeout |
|---|---|---|---|
| 9 of 4,000, every 45 ms | 1,749 | 0 | 0 |
| 30 of the same | 30,722 | 29,480 | 26,489 |
| 14 of 6,000, every 60 ms | 16,545 | 12,474 | 12,627 |
| 12 of 5,000 of 20 KB, every 100 ms, with a timeout of 0.5 s | 9,102 | 7,642 | 10,044 |

Both pass the test, but only put the refusals off for a few bursts, so neither was kept. Letting the count move on even while requests are refused fails `a_lasting_overload_of_long_requests_is_not_taken_for_one_burst_after_another`.

## Fix

A session that is full [says that it is crowded](../../decisions/backpressure-on-pushes.md) (rule R8). Newer requests then wait at their caller, in order, and no longer take the room of those that were ignored.
Backpressure for a lack of cores did not mend this by itself. Of the loads above, only the first two were run again.

## Test

    cargo test -p lanebreak-proto run_into_each_other

The test of thirty bursts was an expected failure.

## Cost

Requests that wait at their caller leave by age, and not shortest first.
