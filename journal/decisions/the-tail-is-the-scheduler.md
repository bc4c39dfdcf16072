# The tail is the scheduler

**The problem.** The main job's flood P99 should be 0.4 of `tcp-careful`'s, and level with it on busy cores. There it seemed to have [risen from 16 ms to 43](../runs/the-new-core-beside-the-first-release.md), and three runs each had blamed the driver's rules for late readers.

All figures are from `lanebreak figures ROW --quick` on an idle VM of 32 cores. `trials.py` at 86b0a38c times the stages of each step's last call.

## Where a step's time goes

Means in microseconds, over the later part of the flood: two runs of `default`, and four of `busy`.

| | `default`: middle fifth | Slowest 2% | `busy`: middle fifth | Slowest 2% |
|---|---|---|---|---|
| Its task waits for a worker | 49 | 124 | 642 | 1,947 |
| Until the request is sealed | 28 | 148 | 82 | 1,038 |
| Behind the step's other sends | 186 | 222 | 396 | 1,706 |
| Two sends, and the network | 92 | 249 | 134 | 896 |
| At the server, its socket included | 135 | 330 | 2,320 | 5,466 |
| The answer lies unread | 70 | 293 | 709 | 5,722 |
| Until the task resumes | 49 | 276 | 415 | 2,597 |

No stage has over a quarter of `default`'s excess, and its P99 is no lower without the flood. Four of the stages are a thread's wait for a core. On busy cores each such wait is a tick or two of 4 ms, and TCP has the same four.

## `default`, with each rule changed

| Flood P99, ms | Two runs |
|---|---|
| `tcp-careful` | 4.1, 3.6 |
| **As it is** | 1.66, 1.72 |
| No corking | 2.05, 1.73 |
| and the sender does not yield | 2.02, 1.99 |
| and neither yields nor calls the background thread | 2.50, 2.51 |
| and sends are never shared | 2.38, 2.00 |
| and sends are shared from 60 us on | 1.81, 2.02 |
| and waiters do not poll | 2.32, 1.84 |
| and waiters poll for 800 us | 2.59, 1.64 |
| and Tokio's workers get a time slice of 100 us | 1.32, 1.58 |

Each "and" is added to "no corking" alone. Only the last gains. It was not kept, since those threads are the application's, and every thread that they start would inherit the slice.
These runs' ratio is 0.40 and 0.48, but only because TCP was slow in them: it has had 2.1 to 3.5 ms in others.

## `busy`

**The driver's rules were not the cause.** Thirteen settings of corking, sharing, polling, Nagle's rule and the lease ran three times each (9ee15439). The P99 was 12 to 19 ms in 27 runs, and 20 to 64 in twelve, which were spread over ten of the settings.
TCP's was 9.4 to 10.1, with 5.1 Gbit/s for our 6.6. Three runs cannot tell such settings apart, which is how the earlier trial went wrong.

In two runs with a P99 of over 60 ms, the later part of the flood was about as usual. So the bad runs have one event, early in the flood.

## Takeover

A blocked runtime went unnoticed for a lease of 16 ms, which is that long so that sparse traffic wakes nobody else. A server's lease is now three times its longest recent gap between reads, from 2 ms to 16.
A ping to a busy server whose runtime has just blocked took 4.8 ms. A server with a few hundred calls a second still takes up to 18.

Not built: a retry could say so in its first byte, and be sorted to the background thread's socket. Its caller's timeout would then be the lease, and a server would need no timer.

## The simulator

43801783 takes the tick out of the simulator, and was reverted. Then 177 of its 179 tests pass. But `sessions_that_begin_behind_a_full_buffer_do_not_take_it_for_distance` has 10,414 and 6,899 calls end unknown, where 5,000 are allowed,
and `marks_alone_make_no_megabyte_late` has a call refused. The library has no tick, so it may well share both faults.
