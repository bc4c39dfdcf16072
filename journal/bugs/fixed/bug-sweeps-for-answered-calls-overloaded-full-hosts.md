# Hosts whose cores were full failed tens of thousands of calls after a pause

Found as: an independent review

## How it showed

`lanebreak recovery paused-200` failed 13,821 to 23,074 calls on each of seeds 1 to 4, where 416700f fails 1 to 26.

## Cause

It came with the [trees of a server's calls](bug-a-members-call-numbers-stalled-a-server.md). A session's timer was set for the first deadline of any entry, where it had been that of an
unfinished call. So the server woke to free answers one by one. In the simulator a timer also has the endpoint's own thread read the socket, which probably starved the handlers of the only core.

## Fix

Only an unfinished call brings a sweep forward (rule D3). The search for one looks past 256 entries at most, so that a member cannot make it long.
Eight seeds now fail 1,168 calls in all and at most 1,125 on one, against 4,109 and 2,423 at 416700f.

## Test

`crates/proto/src/tests/bounds.rs`: `calls_that_have_been_answered_do_not_wake_their_server_one_by_one`.
`lab/sim/tests/sim/fitting.rs`: `hosts_whose_cores_are_full_lose_few_calls_to_a_pause`.

    cargo test -p lanebreak-proto --lib one_by_one
    cargo test -p lanebreak-sim --test sim cores_are_full

## Cost

An answer that is never acknowledged is kept up to 500 ms past its deadline, as at 416700f.
In the table of scenarios, `chaos` went from 729 errors to 732, and its queue from 174 KB to 192.

## Review

An independent review read the fix, and ran no attack. It found no hole: the search is bounded, and an unfinished call's deadline is never passed over.

A second review saw both tests fail without the fix, the simulated one with 18,412 failed calls. In 200 runs it mixed answered and unfinished calls, short and long, with random deadlines, and stopped their caller. No handler was cancelled over 21 ms late, and nothing was left.
