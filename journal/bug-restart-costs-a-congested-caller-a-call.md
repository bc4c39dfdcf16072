# A congested caller loses a call to a server that restarted seconds before

Found as: known-11

Status: open

## How it showed

A call ends *unknown* 3.9 s after its server's restart, because the caller's calls to another host are queued.

## Cause

Under congestion the caller skips the handshake for a session that it no longer trusts (`express/caller/dispatch.rs`).

## What was tried

The case that showed it is mended: a call to a peer that is clear of the bottleneck, or an urgent one, now gets its handshake (rule S5).
What is left is a restarted server that itself lies behind the bottleneck for which calls are waiting.

Removing the exception altogether cures that too, but did more harm. In `recovery relapse-small` it raised the errors of twelve seeds from at most 250 each to 1,165 to 3,053, since
every call of a pair that seldom speaks then takes four packets. Judging a call that waited as of when it began still left 481 to 1,889.

## Test

What is left is an expected failure in `crates/proto/src/tests/restarts.rs`: `a_restart_costs_no_call_to_a_server_behind_the_callers_bottleneck`.
The mended case is `a_restart_costs_no_call_that_begins_seconds_later` in `lab/sim/tests/sim/fitting.rs`.

    cargo test -p lanebreak-proto --lib restarts

## Cost

The handshakes make [the shrunk `relapse`](bug-a-shrunk-relapse-sheds-steps.md) fail about 1.8 times as many calls.

## Review

An independent review ran the first reproduction again, which holds, and found the cost above.
