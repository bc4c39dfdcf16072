# In the simulator, calls end after 2 s on a host whose only core is full

Found as: an independent review

Status: open

## How it showed

`lanebreak recovery paused-200 --seeds 1..9` broke Ends on seeds 2, 4 and 5. In one run 1,506 calls of seed 4 were late, and some *succeeded* after 3 s.

## Cause

A simulated application has one FIFO queue of tasks (`lab/sim/src/host/application.rs`). When the endpoint's own thread reads for a worker, it puts requests and the ends of calls there alike.
So a call that the protocol has ended in time waits for over a second behind requests. The library [did that too](bug-a-burst-of-requests-makes-calls-end-late.md), and no longer does. The simulator has not followed.
The case has not been run on real processes.

## What was tried

Two orders were tried on seeds 1 to 8. Both keep Ends, which shows the cause.

| Ends of calls go first | Seeds that break Ends | Calls that fail, in all |
|---|---|---|
| never | 3 | 754 |
| always | 0 | 3,742 |
| never, on a later commit | 3 | 199 |
| once they have waited 10 ms, on that commit | 0 | 17,371 |

Neither was kept, since it is not known why more calls then fail, nor whether the library would fail as many.

## Test

`lab/sim/src/host/application_tests.rs`.

    cargo test -p lanebreak-sim --lib passes_a_backlog

## Cost

None.
