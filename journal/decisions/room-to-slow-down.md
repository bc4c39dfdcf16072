# Room to slow down

## The problem

With the [last look](a-last-look.md), the audit still found 10 of 697 refusals late. What stayed had to fit at the lower quartile of the link's rate, which on most links
is hardly less than the mean. So the last shard was due at about 1.85 s, and any sag made it late.

I traced every plan in 46 floods. The audit's relay holds one rate for a while, such as 490 or 260 MB/s, and then steps to another. Once it gave 342 MB/s before the look and
160 after. No quantile of the past foretells that. The traces and the new tests showed three more holes.

- **There was no look at all while fresh buffers were being filled**, which went on for up to 1.2 s.
- **A rate that was too high was believed for a second**, be it the stated one or one seen earlier, and the proof of overload began only then. On a link that gave a tenth of
  its stated rate, the last refusal took 1.5 s. Any host that is slower than its NIC is such a link.
- **Each bulk thread had an overload of its own.** One whose senders had come first refused nothing, so it took no last look, and it grew into the slack that its sibling made.

## The design

Slack cannot be the same everywhere. `overload` has to finish 28 of the 33 shards that its link can carry, so it can bear a fall of a third at the very most, and the relay falls by half.
What tells them apart is the stated rate. A link that reaches it is held back by a wire, which stays as it is. Any other is held back by something shared.
So the look goes by the median rate, times the part of the stated rate that this is, and at least a half. [Rule A3](../../docs/protocol.md#a-admission) has the details.

The exception for cold memory is gone. The first refusals keep 88% and not 92%. A rate is forgotten after 0.8 s, and the proof runs meanwhile. The threads share their overloads.

These are floods of 70 shards at a link that can carry 44, in virtual time, as in `crates/proto/src/tests/overload.rs`. The rate is drawn anew every 0.3 s on average. There were 100 seeds for each row.

| The link gives | Stated | Floods with a late refusal, before | after | Shards finished, before | after |
|---|---|---|---|---|---|
| 50 to 100% | no | 18 | 0 | 30.3 | 24.0 |
| 70 to 100% | no | 9 | 0 | 34.8 | 26.7 |
| 100% | no | 0 | 0 | 40 | 31 |
| 50 to 100% | yes | 20 | **15** | 30.5 | 28.2 |
| 80 to 100% | yes | 7 | 0 | 37.3 | 36.1 |
| 100% | yes | 0 | 0 | 40 | 38 |

The fourth row is what remains: a link that is near its stated rate at the look, and then loses much of it.

    taskset -c 0-15 lab/blackbox/run.py overload tuned-overload --seed 202 --seconds 45

| Seed | Beside it | Finished of 600: `overload`, tuned | Late refusals | The latest |
|---|---|---|---|---|
| 202 | nothing | 212, 166 | none of 822 | 0.84 s |
| 47 | nothing, just after other work | 249, 147 | none of 804 | 0.86 s |
| 203 | 16 processes that spin and sleep at random | 195, 97 | none of 908 | 0.91 s |
| 204 | 32 of them | 117, 63 | none of 1,020 | 0.84 s |

Just before the change, four shorter runs had 5 late of 1,210.

## The price

- With no stated rate, an overloaded link idles from about 1.35 s. `sim overload --no-link-rate` finishes 24 and not 32, and its last refusal takes 830 ms and not 120. With the rate stated it finishes 30.
- A lasting overload pays less, since newcomers fill the room. `starve` on a simulated link of 5 Gbit/s finishes 20,366 calls and not 21,078, and its slowest refusal takes 898 ms and not 1,888.
- A receiver that is slow at first and then recovers is judged by its slow start. At 40% of its rate for 0.7 s, a link can carry 34 shards. Up to 31 get no errors, where up to 32 did.
  Beyond that 13 or 14 finish, where 16 did. I could not try it with real cold memory: `lab overload --sleeping-hosts` ran at the link's rate that day, before the change as well.

## Wrong guesses

**The mean, not the median.** In one of two runs of `lab overload` the goodput dipped to 8.9 Gbit/s, and the look refused shards at 824 ms. A mean counts a hiccup that is over, and here counts it twice.
With the median, six runs finished 29 or 30 and refused the rest within 210 ms, one of them at 8.4 Gbit/s.

**"A lower part for the first refusals is slack."** With 88% in place of 92%, `sim overload` still finished 32. The thread that refused second had seen its share grow, and kept more.
Now both go on trimming for as long as the refusals last.

## A refusal that helped nobody

A test of SIGTERM failed once on a crowded machine: a response of 2 MB was refused. Its sender had been squeezed by short calls for 0.1 s, and a receiver with no stated rate takes what it has seen for the best that its link can do.

Our first answer was to slow the test's short calls down, since they offered more than its link. An independent reader showed that this was wrong: whenever the response was not refused, it arrived with 0.6 s to spare. The test was put back.

A refusal is early so that others can have the link. If every message would be refused there are no others, so such a receiver now waits for half a second. With the test's signal 120 or 300 ms late, 4 runs of 12 had failed, and now none of 24.
The price is that a lone message which really is too long hears so after 510 ms, not 110. A slow start of more than half a second, or beside other messages that fit, can still cost a needless refusal.

The test for this first used 1 MB on 2 Mbit/s, and failed with or without the change: the refusal took 1.2 s. We moved it to a faster link, where it tells the two apart, and so hid a real fault.
An independent reader said so. The slow case is back as a test of its own, which failed until [the fault was mended](down-not-up.md#chunks-that-were-only-queued).

## Whom the last look refuses

A later audit found a flood that finished 3 calls of the 7 that fitted. We had blamed the crowded machine. The relay's record showed more: the last look had refused a message that had 30 of its 32 MB in, and one with 13.

There were two causes. The look refused whichever message was due last, however little it lacked. And each bulk thread made its own part of the backlog fit, so each rounded down to whole messages,
and one whose only message was nearly in refused that. Now the longest go first, and only the busiest thread rounds up. Fitting is then a matter of the whole endpoint.

The share of what fitted that finished, with 5 to 12 fitting and no stated rate:

| | Before: mean, least | After |
|---|---|---|
| simulated, 200 seeds, one bulk thread | 70%, 60% | 70%, 60% |
| two | 66%, 50% | 69%, 57% |
| four | 63%, 40% | 68%, 57% |
| `lab/blackbox/run.py tuned-overload`, seeds 301 to 303: 45 floods on 8 cores, beside 10 processes that spin at random | 63%, **43%** twice | 67%, 50% |

No refusal was late in any of them.

At first a thread always left its shortest misfit to a busier sibling. A review found the hole: that sibling's messages may be younger, and not yet at their own look. A call then expired at 1.89 s.
Now the thread waits for only three fifths of the look, and that call is refused at 0.88 s. The simulated rows did not change.

## A receiver whose cores come and go

The next audit passed on an idle machine. It then ran the floods on cores that busy loops took and gave back every second or so, and one flood of 13 finished 43% again. Its record showed the same waste by another road: the *first* refusals, which go on
while a link slows down, had taken a message with 26 of its 32 MB in. A message of which a quarter has arrived is now left to the last look.

That mends the waste, and a test shows it, but not the figure. We ran 40 floods each way on 8 cores, with 12 loops that spin and sleep together for 0.3 to 1.5 s:

| | Under half of what fitted | With a late refusal |
|---|---|---|
| before | 1 (33%) | 2 |
| after | 2 (38 and 44%) | 2 |

In those two the link had lost over half of its rate shortly before the look, which left room for it to halve again, and it did not. In the late ones it did. More slack would cure one column and fill the other, and nothing that a receiver has seen
tells the two apart. We keep the slack as it is, and say so in the README.
