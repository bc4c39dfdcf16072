# The shrunk `relapse` sheds steps, which its scenario does not allow

Found as: reading the code

Status: open

## How it showed

At a twentieth of its size the scenario passed only on some seeds, its own among them. The [backoff from silent peers](bug-server-does-not-come-back-from-a-pause.md) ended that luck.
Of 26,508 calls on each of seeds 1 to 20, 1,566 failed in all before, and at most 342 on one seed. Now 2,621 do, and at most 419.

## Cause

The load does not fit: in the lab TCP failed 6,194 calls of one seed. Steps wait at their callers for well over a second, and it is chance whether one expires.

## What was tried

Nothing. No constant was fitted to the seed. The table of scenarios still has its figures, and a test over twenty seeds bounds the errors at about twice the old total.

## Test

`lab/sim/tests/sim/scenarios.rs`: `a_shrunk_relapse_fails_no_call`, an expected failure, and `a_shrunk_relapse_keeps_the_other_promises_and_sheds_little_on_any_seed`.

    cargo test -p lanebreak-sim --test sim shrunk_relapse

## Cost

The rise may be more than chance: it was there in each of three versions of the change.
