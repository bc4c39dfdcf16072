# Delay that is not the caller's own queue shuts its window for good

Found as: known-3

Status: open

## How it showed

On idle links, 0 to 50 ms of jitter sheds 77 to 80% of 2,000 calls a second. So does TCP that fills a port with no priorities (83%), 4% of loss behind 40 ms (70 to 80%), and a steady round trip of 200 ms (97%). TCP fails none.

## Cause

Any round trip over the target counts as our own queue, and nothing checks that a cut has lowered it (`express/caller/window.rs`). The window falls to 1, and regrows by one a round trip.
The first step that is shed caps the backlog's wait, which stops the target from easing.

## What was tried

An independent review's sketch took a delay that had not halved at a shut window as ambient, as rule B2 does, and grew faster while calls waited. It passed these loads, but broke two tests of overload.
To one caller, loss behind a steady delay looks like a buffer that other callers keep full. Jitter and distance without loss should be cured first.

## Test

An expected failure in `lab/sim/tests/sim/fitting.rs`. The seed in `swarm.rs` stopped showing it, by chance, when the retries changed.

    cargo test -p lanebreak-sim --test sim delay_that_is_not_the_callers_own_queue_only_slows_its_calls
    cargo test -p lanebreak-sim --test sim loss_and_jitter_at_one_caller_beside_a_neighbour_fail_no_call

## Cost

None yet.
