# In the simulator, calls end after 2 s on a host whose only core is full

Found as: an independent review

## How it showed

`lanebreak recovery paused-200 --seeds 1..9` broke Ends on seeds 2, 4 and 5. In one run 1,506 calls of seed 4 were late, and some *succeeded* after 3 s.

## Cause

A simulated application had one FIFO queue of tasks (`lab/sim/src/host/application.rs`). When the endpoint's own thread reads for a worker, it put requests and the ends of calls there alike.
So a call that the protocol has ended in time waited for over a second behind requests. The library [did that too](bug-a-burst-of-requests-makes-calls-end-late.md), and no longer does. The simulator had not followed.
The case has not been run on real processes.

## Fix

The ends of calls now go first, and a worker resumes their waiters together, for up to 50 us.

A first try only let them go first, and more calls then failed: 3,742 for 754 on seeds 1 to 8. That came from the model. Simulated threads that share a core take turns by pieces of work, however short.
Each end was a piece of 2 us, after which the endpoint's own thread had the core for a whole read, and that brought more ends. So the worker hardly came to its requests. A real scheduler shares a core by time.

Seeds 1, 2, 4 and 5 of `paused-200`, on a later commit, where the old model broke Ends only on seed 3:

| The worker takes first | Ends are resumed | Calls that fail | Calls that take over 1 s |
|---|---|---|---|
| the oldest task | singly | 0 | 35,988 |
| ends | singly | 1,867 | 162,837 |
| **ends** | **together** | 0 | 38,436 |
| ends, then new calls, and requests last | together | 14,292 | 160,641 |

On seeds 1 to 8 no call now fails or ends late. The old model had 955 that failed and 3 that were late, all on seed 3.

**The last row may matter to the library.** There a task that makes new calls also passes most requests that wait, though not all. The simulator keeps those two in one order, so it may flatter a host
whose only core is full and whose application calls at a fixed rate. That has not been measured on real processes.

## Test

`lab/sim/src/host/application_tests.rs`.

    cargo test -p lanebreak-sim --lib passes_a_backlog

## Cost

None to the library. Simulated figures of plain hosts move by chance.
