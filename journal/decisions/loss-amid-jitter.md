# Loss amid jitter

## The problem

[An independent audit](../runs/audit-of-the-last-fixes.md) found that 1% of random loss on busy VMs took the median short call from 19 ms to 1,150, where TCP's took 26, and that steps were then shed.

A loss counts as congestion only if what got through had queued, and "queued" meant 250 us over the least round trip. Between busy hosts nearly every answer is that late, so every loss counted.
[Heavy loss](an-overflow-persists.md) then set the short target, which such a path never meets. We had thought that 2% of random loss stays well under the sixteenth that is heavy. But a call is two to four packets, and one loss can show twice.
The earlier cure was tested with a stray loss, and with 2% on calls of one packet each way.

The wrong principle was that any delay is a queue. The simulator showed the same at once, given six hosts, uneven steps of 100 B to 2 KB, jitter and loss.

## The options

Medians and P99s of calls in milliseconds, with 3 ms of jitter at each port and 2% lost each way. *Later* is with loss from 2 s on, and *always* from the first packet. *Steady* is `lanebreak recovery noise-few`, whose packets are so dense that
the jitter, which keeps order, becomes a nearly constant 10 ms. *Relapse* is the mean of failed calls in `relapse-small` over 96 seeds, a true overload that must still be noticed.

| A loss counts | Later | Always | Steady | Relapse | |
|---|---|---|---|---|---|
| As it was | 245; 474 | | 341; 538 | 54 | |
| Until two seconds of the short target have failed to cure it | 11; 45 | | 11; 468 | 582 | The short target also shares a link fairly when it does not end the loss. Tried on top of the falls |
| Behind twice the usual delay | 11; 45 | 245; 532 | 10; 48 | 54 | A queue that creeps up becomes usual: in `overload-creep` 46,000 calls end unknown |
| The same, unless the retry budget is empty (d637ac3) | 11; 45 | 245; 532 | 10; 48 | 54 | `overload-creep` drops 20 times as much as before, and stalls for 500 ms, not 100 |
| That, learnt from the first answers | 11; 45 | 11; 44 | 10; 48 | 3,140 | Callers that start in a queue take it for usual |
| Behind 8 to 12 mean falls of the round trip, which also raise the short target | 11; 45 | | | 66 to 191 | It did cut the stall in `overload-deep-5` from 1.9 s to 0.7 |
| Behind 12 mean falls | 11; 45 | 11; 418 | 342; 517 | 58 | |
| The same, learnt only while the window does not bind | 11; 45 | 247; 489 | | 53 | A window that has shut stays shut |
| **The same, learnt at a quarter of the speed while it binds** | 11; 45 | 12; 429 | | 51 | |

On six busy VMs, under 1% loss and then 2% with repeats and reordering, the falls, the usual delay and both together each kept the hottest caller's median under 35 ms in all but one second of 28.
There a fall averaged 2.5 to 3.3 ms. Of that caller's 3,187 losses, the falls would count 25, and the usual delay 505. So we kept the falls alone: they are the surer on a real network, and no creeping queue can blind them.

**The last row was prompted by a test.** With full-speed learning, `long_messages_that_short_calls_shut_out` waited 424 ms against its limit of 400. Over 16 seeds the old and new rules were alike, and both broke that test's limits on more than half.
Falls that the window's own cuts cause are indeed no jitter, so we gave them less weight, and the test passes unchanged. That shows that the rule leaves this load alone, not that the load is safe.

## Still weak

- **A steady delay of over 4 ms with a few percent of random loss** looks just like a full buffer, and calls wait some hundreds of milliseconds at their caller. None failed in `noise-few`.
- The mean is shared by all peers, so one very jittery peer can hide losses behind up to 50 ms of queue elsewhere. An independent review pointed this out, and it is not tested.
- A caller that starts on a lossy, jittery path is slow until it has learnt the jitter: a second or two, and longer with 5% lost each way.
