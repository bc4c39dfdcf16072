# A successor that lacks its predecessor's watermarks costs a congested caller a call

Found as: a model check

Kind: Restarts, failover and the rest

Users see: If a server crashes and returns without its files in `/dev/shm`, as in a new container, a congested caller that seldom calls any one peer can have its next call to that server end *unknown*.

## How it showed

An independent review killed a server with 400 quiet callers, and brought it back with an empty `/dev/shm` (record-5). Of 2,000 calls, 136 ended `SessionLost`. The first began 1.99 s after the server was back.

The simulator's storms fail three more calls if their restarts lose the watermarks (journal-54). Those were not traced.

## Cause

Such a caller sends without a handshake (rule S5), and only the watermarks could show that the old server never accepted the call. Without them the caller gets the same packets as if that server were alive, had run the call, and had then lost its address.
[The decision](../../decisions/sessions-that-last.md) has the counterexamples. The outcome is true, and a server that closes in good order costs nothing.

## What was tried

Sessions last for only 10 s, and not at all through an alias or to a container with a `/dev/shm` of its own. A congested caller that seldom calls any one peer is the exception, as [it was before](../fixed/bug-restart-costs-a-congested-caller-a-call.md).
For a while every congested caller was: the condition went when the watermarks came, and the restart tests hid that, since their successors then found the watermarks. An independent review saw it. The condition is back, with a test of its own.

## Test

[Large fleets are mended](../fixed/bug-a-large-fleet-lost-calls-to-a-replaced-server.md). That entry has two more attempts for congested callers.

A second review found that the condition's test passed without the condition, since a fixed delay no longer congests a caller. It also found that one burst to eight idle peers meets the condition.
`restarts.rs` has both cases, behind a real queue. Both pass, since only peers with no call out count as idle:

    cargo test -p lanebreak-proto --lib a_congested_caller

The simulator forces it too, with about 50 calls unknown on each seed:

    cargo test -p lanebreak-sim --test sim congested_caller_no_call
