# The shrunk `relapse` sheds steps, which its scenario does not allow

Found as: reading the code

Status: open

## How it showed

At a twentieth of its size the scenario passed only on some seeds, its own among them. The fixes to the express lane ended that luck.
Of 26,508 calls on each of seeds 1 to 20, 1,566 failed in all at 416700f, and at most 342 on one seed. Now 2,621 do, and at most 419.

## Cause

The load does not fit: in the lab TCP failed 6,194 calls of one seed. Steps wait at their callers for well over a second, and it is chance whether one expires.

The rise is not chance: seeds 21 to 80 went from 2,991 to 5,376. Most of it is the price of [the handshake for a peer that seems clear of the bottleneck](bug-restart-costs-a-congested-caller-a-call.md).
Without that handshake, 1,469 fail on the twenty seeds and 3,651 on the sixty. Without the backoff from silent peers, 2,698 fail on the twenty.

## What was tried

Judging a session as of when a waiting call began left 2,015 and 5,004. Also giving the hello a place in the window left 1,647 and 5,703, so neither was kept.
The handshake stays, since it keeps a promise about restarts, and this load does not fit. No constant was fitted to the seed.

## Test

`lab/sim/tests/sim/scenarios.rs`: `a_shrunk_relapse_fails_no_call` and `a_shrunk_relapse_sheds_no_more_than_it_once_did` are expected failures.
`a_shrunk_relapse_keeps_the_other_promises_and_sheds_little_on_any_seed` guards against a collapse.

    cargo test -p lanebreak-sim --test sim shrunk_relapse

## Cost

About 1.8 times as many calls fail in this overload.

## Review

An independent review measured 416700f again, found the cause of the rise, and added the test that demands no more errors than that commit has. The limit of 3,000 alone was not as strict.
