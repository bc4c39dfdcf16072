# A step is its caller's cache misses

The diagnosis here was half wrong: see [following a step](following-a-step.md).

## The problem

With two lanes and priorities, a step did not notice the incast at all: its P99 was 555 us in the flood and 554 us without. So what was left was the step itself.
It took 222 us alone, where one call took about 20, and its first handler started only after 50 us.

`perf` on the caller's express thread showed that this one thread is the whole critical path. It sends for about 110 us, while responses wait in its
socket, and then reads them. At 1,250 steps a second it is busy a quarter of the time, and the P99 is steps waiting for each other.
Sending was 7.5% of its samples, and our own code about 10%. Encryption was under 2%. Most of our share was in instructions that wait for a cache line
from the calling thread's core: the mailbox, the result's slot, the reference count of a pooled buffer.

## What was changed (db0fa63)

- A step is one item in the mailbox, not 36.
- Starting a call touches nothing that its caller does. The lane keeps its own map from slots to calls, for cancellation.
- A slot is reset when its call is dropped, while it is in that core's cache, rather than when it is next taken.
- The lane reads a step's requests once before sealing them, so that the misses overlap.
- A pooled buffer's reference is counted before it is filled. An atomic instruction waits for every store before it.

| `lanebreak lab steps`, Xeon, one run each | lone P50 | quiet P99 | flood P99 |
|---|---|---|---|
| before | 222 us | 554 | 555 |
| after | 174 | 453 | 484 |
| and a plain `recvmsg` after an empty poll (6fd403a) | 180 | 487 | 579 |

The last change did nothing for steps. It was kept for the single call, 8.4 us to 8.2, which is also within the noise.
[Its figures](../runs/the-first-versions-figures.md) have the repeated runs.

## What was designed in

Calls to one peer that are waiting together share packets, and leave in one send. With Zipf-chosen servers, 36 calls are about 22 sends. Nothing is held back
to wait for company.

## Not tried

Letting the calling thread seal and send its own requests would halve the critical path, since the lane could then read while the caller writes. It needs a lock on the
express lane's state, and a caller that lost its core while holding it would stall every call on the host. A second express thread does the same without that risk:
`--lane-threads 2` lowered the step's P99 by 10 to 25% in single runs, at the cost of two more cores.
