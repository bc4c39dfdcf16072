# Backpressure on pushes

## The problem

Twenty callers push requests of 100 KB at one server, and all share two cores (record-4). The more they offered, the less [it finished](../bugs/open/bug-steady-pushes-collapse-a-busy-receiver.md).

Threads' times showed where the cores went, at 4 Gbit/s for 5 s. The server's bulk threads got 0.4 s of the 10. The callers' bulk threads took 2.7 s and their express threads 2.0 s, though nine requests finished.
In a profile at 8 Gbit/s the callers' bulk threads were planning (`Sender::handle_timeout`), and their express threads were setting polls. All of that is work for each waiting message, and most of it is the callers'.
So a server that refused sooner would not have been enough: the requests must not start.

## The design (rule R8)

Pushes pass the same kind of window as [pulls](backpressure-on-pulls.md). What their caller lacked was the fact, so one bit of each echo carries it. No packet grows.

- **A crowd is counted against what the server has just finished.** A thousand messages are half a second's work at this host, and less than a round trip's on a long, fast path.
- **Only at a host that is behind.** Where the link is the limit, waiting in the bulk lane is harmless.
- **A push leaves its window when its server has all of it**, so slow handlers need no allowance.

Other values of the constants were not tried.

## What each change mended

The simulated load is that of `marks_do_not_keep_a_busy_receivers_link_idle`, which failed no call before.

| Change, on top of the one above | What it did |
|---|---|
| The bit and the window. Each caller counts the 150 ms | Ended the collapse: 13,842 of 50,000 finished, for 22. But callers finished 363 to 1,492 each, and the simulated load failed 610 calls |
| A full session is crowded too | Mended [bursts that run into each other](../bugs/fixed/bug-bursts-that-run-into-each-other-are-refused.md) |
| The server counts the 150 ms, and a push that has waited earns its window room | The simulated load still failed 425. **The wrong guess** was that it failed by unfairness |
| Time counts as short at the server while pushes are held back | It fails none. The controller hurries only for messages that run out of time, and those now waited where no plan saw them |
| A full session that refuses requests is not crowded | Without this, 7,549 of 16,000 requests in a lasting overload expired, where under 1,600 may |

## On real processes

Calls that finished, in one run each on a machine that others kept busy. The first three rows have only the first change. In the last three, which have the first four, the machine was much busier.

| Gbit/s offered | Calls | Before | With backpressure | Unknown, before and with it |
|---|---|---|---|---|
| 1.5 | 9,360 | 5,197 | 9,323 | 57; 0 |
| 3 | 18,740 | 464 | 11,676 | 649; 0 |
| 8 | 50,000 | 22 | 13,842 | 1,221; 2 |
| 2 | 12,500 | 145 | 1,926 | 2,186; 1,187 |
| 4 | 25,000 | not run | 1,139 | 2,326 with it |
| 8 | 50,000 | not run | 1,981 | 2,411 with it |

In the last three, another caller's 1,000 short calls to that server all succeeded. On that busier machine, the first, third and fourth versions finished 2,372, 2,455 and 1,503 of 20,000, and left 346, 1,327 and 1,766 unknown.
So it is the machine that differs most between the rows, but the later changes may cost something too.

## What still collapsed, and four more changes

At 8 Gbit/s the server finished under 60 pushes a second while the load lasted, and 900 a second once it had stopped. Its two bulk threads were always runnable, and got 1.2 s of the 12.
The callers' threads woke 120,000 times, at about 80 us each on that busy virtual machine. The kernel shares cores by thread, so the server gets what twenty callers leave.

| Change | Why | By itself, at 8 Gbit/s |
|---|---|---|
| A crowd stands at once if heads wait over 4 ms | More got in during the 150 ms than could be finished | Of 40,000, 6,048 and 5,859 finished, for 3,845 and 5,091. One each was unknown, for 977 and 112 |
| A sender that lacks a core does not wake for its plans | Each of forty threads woke every 10 ms, with no grant to order | A draft, which spaced all plans by 50 ms, finished 8,436 and 7,424 in those runs |
| In a lasting overload newer pushes leave first | The oldest had only their last moments, so one delay wasted all that were out | With the two above, in six runs at three rates: no call made after the first half second was unknown, for 383. No more finished |
| A push at a crowded server is withdrawn in the last 16th of its time | Late threads missed the last 15 ms, and the outcome was unknown | With the three above: none unknown in six runs, for 689 |

All four together, for 5 s, in turn with 8d487d07 and plain TCP. The machine was very busy, and like runs differed by a third.

| Gbit/s | Calls | Finished at 8d487d07 | With them | Unknown at 8d487d07 | With them | TCP's slowest call |
|---|---|---|---|---|---|---|
| 2 | 12,500 | 5,687 | 9,950 | 181 | 0 | 0.04 s |
| 4 | 25,000 | 7,214 | 7,842 | 4 | 0 | 0.8 s |
| 8 | 50,000 | 4,281 | 6,766 | 1,596 | 0 | 4.5 s |

So twice and four times the load finish 79% and 68% as many, **which misses the aim of 85%.** The callers share the server's cores, and merely making the calls took 3.4, 4.0 and 5.3 s of them. Over TCP that took 3.1 to 4.7 s.

Tried, and not kept:

| | Result |
|---|---|
| A sender rests its plans once it is 500 us late | As many finished or more: 10,136, 9,767 and 8,725. But it acts on hosts that have cores to spare, and a simulated load of another open bug then passed its ceiling. Over eight seeds that load varies as much without it |
| It rests only while each plan is 4 ms late | It woke nearly as often as before |
| A crowd from 64 requests, and least windows of 2 or 3 | Within the noise |
| Fewer polls; no room for pushes that have waited; a first window of 16 or 64 | Each within the noise. A first window would also hold back every burst |

## Cost

A push that is held back gets no byte, and leaves by age [among those of its kind](../bugs/fixed/bug-a-crowd-of-pushes-shut-out-smaller-requests.md). The end of a burst may be held back too, if its beginning has left the server 4 ms behind.
In a crowd a push loses the last 16th of its time. In that simulated load the slowest call takes 1.4 s, most of it unsent, which is part of [an open bug](../bugs/open/bug-pages-wait-at-a-caller-that-is-behind.md).
A step with such a push may be shed in part. The main job has 50 long messages, and so is never crowded. It was not timed again.

## Callers of 44806875

They would read the top bit of `held` as 36 minutes, and so time every round trip as zero. A server therefore sets it only for a caller that offers the feature `CROWDING`.
