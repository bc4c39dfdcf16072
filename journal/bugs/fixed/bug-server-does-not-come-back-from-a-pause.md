# A server with many callers does not come back from a pause of half a second

Found as: known-1, audit-1

## How it showed

In the simulator, 200 to 600 callers keep one slow server 13 to 40% busy, and it pauses for 0.5 to 0.8 s. Then 32 to 71% of all the calls of 8 s fail, and with 600 callers almost none succeeds again.
On real processes, with 300 callers and a pause of 0.8 s, up to 598 calls ended *not executed*, where TCP failed none.

## Cause

The retry budget bounds what a caller sends, not what a server gets. Each caller retries a silent peer 100 times a second, and the server reads and answers every copy.
Once it is 750 ms behind, its sessions lapse, and it reads only 2 hellos for each 32 calls, so [no call leaves](bug-no-call-leaves-behind-a-long-queue.md).

## Fix

A caller backs off from a silent *peer*: the gap between its retries is as long as the silence, up to 200 ms (rule R5). It does not while many of its retries repair losses: without that,
`recovery shallow-burst` stalled for 0.8 to 1.1 s in place of 0.4, which `a_burst_into_a_shallow_buffer_stalls_no_call` now guards. A server that is behind does not answer a retry that lay in its socket
together with the frame before it (R3). An old welcome lets its calls leave (S5). And the endpoint's own thread gives hellos as much time as the rest of its turn took, in place of two a turn.

The first version let a peer that was spared its backoff keep the head of the line, which two swarm seeds in 14,500 found. `peers_tests.rs` guards that.

## Test

`lab/sim/tests/sim/fitting.rs`: `a_server_with_many_callers_comes_back_from_a_pause`.

    cargo test -p lanebreak-sim --test sim a_server_with_many_callers_comes_back_from_a_pause

`crates/lanebreak/tests/siege/flood.rs`: `a_server_that_is_behind_with_its_calls_still_welcomes_a_rush_of_callers`.

    cargo test -p lanebreak --test siege rush_of_callers

## Cost

A peer that returns after a long silence is noticed up to 200 ms later, where it was 40. A flood of hellos can take half of a busy thread's time.
Together with the other changes to retries, probes and the window, these simulated scenarios got worse: `chaos` (727 errors to 729), `steps-kill` (254 errors to 266),
`steps-no-backups` (179 drops to 373) and `backlog` (P99 of 3.8 ms to 4.4).

## Review

An independent review read the change and ran the first reproduction again, which holds. The four loads failed no call on 40 seeds between them. 40,000 new swarm seeds, a quarter from each range, broke no promise.
Answering a skipped retry every 50 ms, or the first for each running call, brings the collapse back. The rise in `recovery paused-200` had [another cause](bug-sweeps-for-answered-calls-overloaded-full-hosts.md), and is mended.

It compared 38 other cases of `recovery` with 416700f, on seed 2. `relapse-small` fails 48 calls where it failed none, two overloads fail 2% more, and two cases of `lossy-peer` fail none where they failed about 17,000.
The longest stalls that grew most were those of `shallow-800` (1,429 ms to 1,614), `lossy-peer-2-noisy` (292 to 448), `relapse-small` (1,176 to 1,331) and `paused-140` (768 to 884). `overload-shallow-2` went from 464 to 525.
