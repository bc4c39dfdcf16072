# A sleeping lane behind the application

## The problem

With lanes that poll on their own cores, a step does not notice the flood. With the defaults it did: `lanebreak lab steps --sleeping-hosts` had a flood P99 of
2.1 to 4.3 ms, 2.3 to 3.7 times the quiet one. We had put that down to express lanes waiting behind bulk lanes.

That was wrong. `perf record -a -e sched:sched_switch -e sched:sched_waking` shows who had the core during each wait. In one round, express lanes waited over a millisecond 79 times, and never
for a bulk lane. In 76 it was the thread that reads a shard that has arrived, for 2.5 ms at a time: the application. Half had just woken, and were left to wait for the end
of its time slice. The other half had been polling, and had yielded to it. A real host has such threads too, and they are busy just when the link is.

## The options

Flood P99 in microseconds, in one round of `steps` with every host asleep, on a 32-core Xeon VM. The first three were run in turn.

| | Each run | Waits over 1 ms behind that thread: after waking, after a yield |
|---|---|---|
| As it was | 6382, 3599, 4046, 4263, 4030, 3810 | 37, 39 |
| The lane asks for a time slice of 100 us, so that waking gives it the core | 4036, 1804, 3407, 2856, 3164, 3409 | 6, 42 |
| **And polls only if a call is open, or its last two jobs came close together** | 1862, 1292, 2799, 2058, 2523, 2290 | 7, 8 |
| The same, and never yields, but polls for only 40 us | 1589, 3818, 1812 | 1, 2 |
| A short slice, and never polls | 1427, 3034, 3511 | |
| The bulk lane yields after each turn, and nothing else | 3072 | |

Never yielding has the cleanest trace, and lost on a small machine. On two cores, where the caller and the lane share one, calls made back to back took 80 to 180 us instead of 14 to 23.
With a poll of 50 us, Tokio's calls took twice as long on a large machine too. Never polling gives up the 9 us call for one of 80.

A short slice must not be given to lanes that take turns by yielding. Beside threads with the usual slice, sixteen callers' steps went from 0.45 ms to 1.

## What it costs

On the EPYC, three runs in turn of two rounds each (cf2cb82 against 81d17e5), **the P99 did not move**: 2.5 to 3.1 ms before and 2.7 to 4.4 after, where it is about 3 ms with no flood as well.
The median step there rose from 0.80 ms to 0.88. At 1,000 calls a second, a blocking call went from 89-103 us to 103-134, on a fifth less CPU, and a Tokio call from 155-213 to 95-124. Calls made back to back did not change.
We kept it, since the tail is the job.

## What is left

Most of the long waits that remain are the application's own: its calling thread, behind its reading thread.
And none of this helps where every core is busy all the time. With a busy loop on each, steps had a P99 of 6 to 120 ms in every variant, and the link was 40% full. A fair scheduler then gives a lane half a core, in pieces of 4 ms.
