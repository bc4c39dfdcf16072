# Who ends a service time

## The problem

No built-in scenario has handlers that take time, so we wrote `steps` with 0, 10, 20 or 50 us for each call. It should add 50 us to a step. It added 130, and the flood P99 was 535 to 2,136 us.

A thread in each host slept until the next response was due. Setting a timer and being woken by it are slow in a VM. And for a hot server, whose express thread has a core to itself,
that thread sat in the pool, where it waited up to 2 ms behind bulk.

## What was tried

The first round of that workload, in microseconds, a run at a time. The machine was noisy throughout.

| | lone P50 | flood P99 |
|---|---|---|
| A thread that sleeps | 273, 292, 304, 305, 293 | 535, 875, 715, 2136, 810 |
| It yields through waits under 200 us, where it shares a polling core | 253, 236 | 709, 1665 |
| and always sits beside the express thread | 239, 248, 233 | 1202, 1019, 852 |
| **The express thread ends them itself, between polls** | 203, 206, 201 | 583, 887, 288 |

We expected the third to be enough. Its tail was no better, perhaps because the scheduler does not treat a thread that sometimes sleeps and one that always yields as equals.

## The choice

`Builder::on_poll` runs a hook whenever an express thread looks for work. That is of use beyond the lab: a deferred handler that waits for a GPU or a disk can be finished there, with no thread of its own.
The other transports' polling threads call the same timer. Hosts that sleep keep the timer's thread.
