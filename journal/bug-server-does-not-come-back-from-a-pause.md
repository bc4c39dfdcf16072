# A server with many callers does not come back from a pause of half a second

Found as: known-1, audit-1

Status: open

## How it showed

In the simulator, 200 to 600 callers keep one slow server 13 to 40% busy, and it pauses for 0.5 to 0.8 s. Then 32 to 71% of all the calls of 8 s fail, and with 600 callers almost none succeeds again.
On real processes, with 300 callers and a pause of 0.8 s, up to 598 calls ended *not executed*, where TCP failed none.

## Cause

The retry budget bounds what a caller sends, not what a server gets. Each caller retries a silent peer 100 times a second, and the server reads and answers every copy.
Once it is 750 ms behind, its sessions lapse, and it reads only 2 hellos for each 32 calls, so [no call leaves](bug-no-call-leaves-behind-a-long-queue.md).

## What was tried

An independent review's sketch backed off the retries to a silent peer, and left copies that lay in the socket together unanswered. That passed the test, but a healed path was noticed later. 32 hellos a turn cured the real case. Neither is finished.

## Test

An expected failure in `lab/sim/tests/sim/fitting.rs`.

    cargo test -p lanebreak-sim --test sim a_server_with_many_callers_comes_back_from_a_pause

## Cost

None yet.
