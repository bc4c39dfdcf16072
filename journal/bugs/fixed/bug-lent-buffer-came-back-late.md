# On a busy host, a Python call that had lent a buffer ended late

Found as: python-8, audit-3

## How it showed

With eight busy loops on each core, `call_into` ended up to 254 ms after its timeout. With the bulk threads held up for a second, a timeout of 0.1 s took 0.95 s,
and so did a plain `call` with a long request.

## Cause

Such a call ends only when the lanes have let go of its buffer. The express lane only posted the order to stop, and a bulk thread had to wake to read it.
That thread asks for a long time slice, so it is the last to get a busy core. A large request then waited for a worker too.

## Fix

- A bulk thread parks its partition while it sleeps or gives way. Whoever ends a call carries out the partition's orders there, and never waits for the lock.
- A lent request is dropped where it ends, and not by a bulk thread or a worker. The cache's client passes on that its buffer is quick to drop.
- A thread that loses its core in the middle of a turn may be writing to the buffer, and must be waited for. So the bulk threads of an endpoint that has
  lent a buffer ask for the shortest slice, as its express thread does, and the wait is one turn of the kernel's queue.

Transfers do not use this. They have no timeout, and their buffers still come back by a bulk thread and a worker.

Milliseconds late, with timeouts of 20 ms on two cores that have four busy loops each. Two runs of 15 s each, in turn, of a debug build on a noisy machine:

| | `sleep`, P99 | `call_into`, P99 | `call_into`, worst |
|---|---|---|---|
| Before | 10, 8 | 66, 58 | 92, 89 |
| After | 6, 8 | 23, 20 | 24, 41 |

The audit's scene `python`, on four cores, had 3, 5 and 6 late calls on seeds 1, 2 and 5 without this change. With it there were none, on those seeds and on 11, 12 and 13.

## Test

`crates/python/tests/test_busy_hosts.py`, which holds the bulk threads up with a signal: `scripts/test-python -k test_busy_hosts`.

## Cost

Each turn of any bulk thread takes an uncontended lock twice. In an endpoint that has lent a buffer to a long call, the express lane also carries out the waiting orders when
a long call ends, and the bulk threads no longer run last, though they still yield. That may lengthen short calls on busy cores. It was not measured.

## Review

An independent review read for deadlock and for destructors under the express lock, and found none: the partition is only tried for, an order writes no more than a head, and drops are deferred.
With the bulk threads held up, `send`, a hedged call, a quorum, a list of buffers, a closed `arrivals`, a cancelled task and Ctrl-C all ended on time, and `Cache.set` within two seconds.
Some 7,700 responses were whole while other calls of their endpoint were being interrupted. With eight busy loops on each core, `call_into` was at most 41 ms late in two runs of 10 s, and `sleep` 34.
