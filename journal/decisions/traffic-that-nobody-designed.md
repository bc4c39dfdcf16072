# Traffic that nobody designed

## The problem

Each built-in scenario that failed got a rule of its own, so passing them said little about any other load. The swarm is random, but its worlds are tiny, and
it owes a call success only when that is easy. We wanted random loads of a realistic size, in which no call may fail.

## How a load is known to fit

A limit on mean use says nothing of a burst, and a fluid run with fair shares judges one order of service only. So the test is on **busy periods**: each link and processor
drains at 70% of its rate, and none may be backlogged for 0.5 s. Any order that keeps a link working then ends each message in that time. The test takes each resource alone, so it is
no proof for a path of several. In the lab TCP has the last word.

A pattern that does not fit is drawn again at half the size. The first version mostly drew shards that fitted at once, and its first 20 seeds carried only 55 to 780 MB each.
Most patterns now start from 64 MB and shrink, so that they end nearer the limit.

## The library of 01d9221

`lanebreak survey --seeds ...`, on plain hosts.

| Seeds | With no error | Step P99 over that without bulk: median, P90, worst |
|---|---|---|
| 0..100, simulated | 99 | 1.00, 1.28, 4.41 |
| **1000000..1000100, simulated** | **93** | 1.01, 1.29, 4.14 |
| 1000000..1000004, `--lab`, run once | 2 of the 3 that fitted | 1.02, 1.17, 1.17 |

Every error was of a long call, beside `jitter` or a `neighbour`; the 76 simulated seeds with no fault had none. In the lab, TCP did not end every call of the fourth seed in 1.2 s.
That seed is reserved, so we did not look into why.

Of the open seeds, 53 has five pushes refused beside a neighbour. In 0 a short call stalls for over 500 ms beside a neighbour, with no bulk at all.
Bulk cost steps most in 17, 23 and 35.

## What it does not show

With room to spare, most seeds are easy, and a change needs hundreds of them to show. A step's P99 is taken over the whole trace, of which bulk fills only a part, and slow
handlers or jitter decide it in some seeds. Both pull the ratio toward 1, and so does [the simulator](late-hosts.md).
