# Down, not up

All figures are simulated unless they say otherwise. They come from 545 loads without faults, most of them those of [the search for stalls](stalls-without-faults.md).

## The problem

One host sends a second's worth of messages to 60 others, through an uplink of 1 or 2 Gbit/s. Messages stalled for up to 913 ms, and the uplink dropped packets from start to end, though each
receiver's budget was at its least. We had left that untraced.

Three guesses changed nothing: that a standing queue was relearned as distance, that the floor of 100 Mbit/s under each budget added up to too much, and that waits for a nudge were capped too low.
What gave it away was that few chunks were ever *late*. The uplink's 4 MB were full, but not of anything that moved.

The first budgets fill the uplink at level 2. A receiver hears nothing there for 5 ms, while its nudge at level 3 comes through. It takes its level for starved, and **rises** to 3. Now level 2 is starved indeed, and
all sixty rise. Their least budgets keep level 3 busy for ever, so the 4 MB never leave. We had [met this before](congestion-without-marks.md#an-unlucky-start), and patched the case.

## The options

The longest stall in ms, of up to four seeds:

| When a level is starved | 1,000 messages, 2 Gbit/s | 300, 1 Gbit/s | 250 KB each, into a port of 200 KB | Shards among neighbours' 100 KB messages | |
|---|---|---|---|---|---|
| rise above it (up to 17284bf) | 762 | 524 | 361 | 57 | |
| rise only after 50 ms | 75 | 540 | 342 | | |
| rise only if 128 KB of our own passed it | 58 | 196 | 361 | 61 | |
| do nothing | 58 | 196 | 66 | 59 | `mixed` had an error |
| lower every grant to it | 58 | 196 | 68 | **212** | |
| the same, for 20 ms at most | 58 | 196 | 66 | 60 | |
| **the same in all bulk threads, and then one chunk at a time** | 58 | 85 | 76 | 58 | |

The first row includes [reopened grants](#chunks-that-were-only-queued). Rising and lowering both make our own port one queue, but only lowering drains it, and no neighbour feels it.
It has to end, because the level may be starved by others, and then our short messages would starve with it. It has to reach the sibling threads, because they may be the cause: without that, `starve` at a twentieth of its rate
had errors in 2 seeds of 40. The rule that a message must be 15 ms old to count is gone.

The same word between threads now carries the level of a leader that is short of time. Of 299 seeds of `mixed` at a twentieth of its rate, we took those that first come, first served would finish with 0.15 s to spare.
Errors came in 5 of them with one thread, 12 with two and 28 with four. Now it is 5, 8 and 17, **so some loads that fit still get errors** when their backlog passes 1.3 s.
Giving a critical message the whole budget made that 2, 5 and 14. We left it out, since a real sender may be slower than the link, which these loads do not show.

## Refusals behind a shared uplink

With the collapse gone, more of these loads met the other known fault. A receiver with more than its share of the work judged the uplink by what it had got so far, and refused what would have fitted once the others were done.

Marks tell a shared queue from a slow host. So a link that is marked, and short of its stated rate, is now believed to be able to give more than it has:

| Up to | Errors in 18 loads that fit | Finished, of 1,920 calls in 12 overloads | Of the rest, refused after 1 s |
|---|---|---|---|
| what it has given | 216 | 483 | 4 |
| **twice that** | 9 | 712 | 174 |
| four times | 0 | 675 | 707 |
| its stated rate | 0 | 621 | 1,208 |

No receiver can know what the others still need, so this is a real trade. Twice is where most finish. The price is that an overloaded *uplink* refuses some calls late, though still as "not executed".

A review showed that a receiver's own port pays it too, if it marks and its rate was overstated. With twice the true rate stated, and 55 shards where 44 fit, 43 finish where 31 did, but the other 12 are refused after a second, not by 0.83 s.
With 70 shards the refusals stay early. We kept the rule, since an error for a load that fits is the worse fault.

## Chunks that were only queued

A lone message on an unstated link of 2 Mbit/s was refused after 1.2 s. We had suspected the way that the proof of overload counts time. A trace showed otherwise.
The first window was taken back after 1.5 ms, since one packet needs 6. Its first chunk then cleared the sender's name, and the rest were granted again, behind themselves. The copies took 300 ms to pass, in which the sender seemed silent
and the proof started over.

A late chunk now reopens the grants behind it, as TCP undoes a spurious timeout, and there is no new credit until they are in. It does so only if the delay was mostly in a queue. A sender that was itself slow drops those grants
when the nudge comes. This replaces a rule that did much the same after six waits only.

The refusal now takes 532 ms, and five at once take 764, where one ended "unknown". At first we kept such a message off the list of those that want credit. That made the link look idle, and the five still failed.
Over the other loads it is a wash: 119 stalled for over 100 ms, where 122 had.

## In all

| Of 545 loads | At 17284bf | At bc48525 |
|---|---|---|
| break promise 5 | 32 | 31 |
| stall for over 100 ms | 125 | 105 |
| have errors, and how many | 13; 182 | 7; 43 |

Those that still break it are [thousands of small messages at one instant, or a tiny port that short calls keep full](stalls-without-faults.md#what-is-left). Shards also stall for up to 370 ms while *other* hosts' messages of 100 or 400 KB
overfill their uplink, as they did before.
**A shard among short messages finishes later.** In `starve` it took 0.7 to 1.2 s, since rising had let it cheat the order. Now it waits until it is short of time, and takes 1.4 to 1.7 s of its 1.9.
A port is a little fuller while it drains in order: `starve` at a twentieth of its rate peaks at 276 KB where it had 163, and stalls for 75 ms, not 57.

The main job did not move. On real processes, three seeds in turn, the flood P99 of `steps` was 288, 277 and 239 µs before, and 288, 280 and 269 after, at 9.3 Gbit/s.
