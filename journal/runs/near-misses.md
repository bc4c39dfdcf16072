# Two seeds in a million, and the near misses behind them

## The two

Seeds 21289260 and 21986000 each failed a call of under a megabyte between healthy hosts, on an idle link with a round trip of 5 or 6 ms. Both were one livelock.
A receiver that has measured nothing assumes 1 ms, so it gave its first grants up before they could be answered. A late answer was meant to
correct that, but only the oldest grant given up in each 50 ms was remembered. The first answer was lost, and from then on the remembered one
always brought a copy of a chunk, which is dropped unopened. So no round trip was ever measured, and about four chunks moved in each.

The ledger now remembers up to 32 such grants. The slowest calls of those seeds take 192 and 84 ms, and the first is its handler's time.
Starting from the session's round trip would also have mended both, but not a path whose round trip has grown since.

## Looking for the next

A failure in half a million seeds takes an hour of CPU to see once. But a call that needs a second is the same fault with better luck, so
`lanebreak swarm` now names the seeds in which a call that had to succeed took that long. Most of those ended just after 1 s, which is when a
fault that lasts "the whole storm" usually stops. So I also ran a scratch build in which such faults last 2 s longer, on the light and troubled
seeds of 23,000,000 to 23,999,999. With only the first mend, none failed, and 12 had a call of over a second. The swarm's own draws and limits are unchanged.

| Seed | Cause | Mend | Slowest call, before and after, in ms |
|---|---|---|---|
| 22001927 | After a cut, a verdict that answered a probe passed for a moving queue, and held the later calls' probes for 40 ms each time | Only a response, or news of a call that has not probed, counts | 800, 432 |
| 22009439 | Copies of a response were spaced by a quarter of its age | No spacing: the rounds of probes already allow one copy at a time | 1,033, 574 |
| 23264469, longer faults | A round trip measured across a cut kept probes over 100 ms apart, and copies never time one | An answer that ends a round restarts an estimate of over 40 ms | 1,561, 482 |
| 23312409, longer faults | Loss cut the budget to four packets, while each lost chunk held its credit for 10 ms | The floor of 100 Mbit/s counts that wait | 1,252, 279 |
| 23174558, no faults | A port that marks any two jumbo frames left two chunks for each round trip of 7 ms | The same floor for marks | 864, 316 |

Each figure after includes the mends above it, and some those below. The second became 776 ms with the next section's.
My first try at the third kept the better round trip for one call only. It gave 1,352 ms,
since that call's own probes were the ones being lost.

## The slow uplinks had no slack

With those changes three old seeds failed again. They had been passing only just: an uplink of 3 Mbit/s still held
nearly two seconds of copies when the fresh calls began. Counting what entered it showed two sources.

- **Each large response was copied once**, for its call's first probe. Now the first round brings no more than 2 KB. Beyond that the server says ANSWERED, which
  rides behind the response. Requests already worked so. It costs a round trip when a large response really is lost.
- **One late chunk brought a whole budget of new grants**, for chunks that were right behind it. Now after six waits in vain only a nudge's answer does that.
  A late thread costs fewer waits than six, and is treated as before.

| Slowest fresh call, ms | 963530 | 1684945 | 1865212 | 10018759 | 24998037 |
|---|---|---|---|---|---|
| before | 1,867 | 1,776 | 1,556 | 1,013 | failed |
| with the mends of the first table | failed | failed | failed | 1,020 | failed |
| and no early copies | 386 | failed | 377 | 73 | failed |
| and no grants behind late chunks | 316 | 211 | 194 | 73 | 84 |

Seed 24998037 came from running only the 8,915 seeds of 24,000,000 to 26,999,999 that have such an uplink and a large buffer. Of their 40 slowest, none now takes a second.
The table of scenarios moved little: the short calls' figure went from 646 to 514 µs in `shuffle`, from 408 to 425 µs in `incast-loss` and from 135 to 145 ms in `backlog`.

## A stall of 357 ms, of the 500 allowed

In seed 23345911 a queue on 32 Mbit/s had made a session's wait 150 ms. A call that held its probe for that queue then slept for another whole wait, though
the queue had stopped moving. It now looks again within 40 ms, which costs no packet. The stall became 208 ms.

## One message in each 56 ms

The near misses also caught a fault of the same hour. With nudges in runs, many messages answer at once after a cut, and only one may try the scheduled levels.
Nothing told the others that it had got through, so they resumed one in each round of nudges. Seed 22202861 had gone from 75 to 1,097 ms. They now follow that try, and it takes 95 ms.

## What is still near

- A receiver with memory for one message gives it to a sender that is losing half its packets. A healthy call then waits for up to 1.3 s, until rule A5
  takes the buffer back. It was the cause in most of the remaining near misses that I traced. Counting a holder's silences together would be quicker, but would also refuse messages that only wait in a busy port.
- With jumbo frames on 15 Mbit/s, a receiver that gives up too early fetches each chunk several times (22021955, 842 ms).
