# A pass grew with its backlog

Found as: an independent review of 0e476101, design-6

## How it showed

`a_busy_callers_calls_end_in_time_when_a_partition_heals` allows a call to end 100 ms late, and one had taken 91. The review read that a pass could still look at each unsent bundle many times.
A count on the virtual clock confirmed that. These are the most looks in one pass, while steps of 50 calls come and three silent peers return:

| Calls that wait | Peers | 0e476101 | Mended |
|---|---|---|---|
| 100 | 3 | 2,551 | 246 |
| 100,000 | 3 | 100,100 | 544 |
| 100 | 2,400 | 150 | 100 |
| 100,000 | 2,400 | 2,305,257 | 1,650 |

## Cause

A look at a peer walked all of its unsent bundles. A peer with up to 128 of them was listed for each new one, and without bound among the blocked.

## Fix

[The lists own their state, and a pass has a budget of looks](../../decisions/a-pass-has-a-budget-of-looks.md). `LONG_BACKLOG` is gone.

The healing test is unchanged. It ran 30 times on each version, side by side on two cores each, while compilers used the machine's spare time:

| The latest call of a run | Median | Worst five | Runs that failed |
|---|---|---|---|
| 0e476101 | 30 ms | 77, 79, 83, 118 and 134 ms | 2 |
| Mended | 28 ms | 32, 34, 36, 37 and 42 ms | 0 |

## Test

With a counter added to 0e476101, it fails there.

    cargo nextest run -p lanebreak-proto backlogs::

## Cost

A bundle behind 32 others that wait for something else may leave up to 100 ms later. A lone call takes no more instructions than before, and one of a wide step 0.4% more.
