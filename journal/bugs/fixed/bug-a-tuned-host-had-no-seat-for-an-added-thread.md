# A tuned host of the lab had no seat for a thread that its endpoint added

Found as: a run of the lab

## How it showed

On four cores beside busy loops, one run of steady pushes with `--hosts tuned` in some dozens had a host's express thread panic: "index out of bounds". Only the lab was affected.

## Cause

The lab gives each of a tuned host's threads a seat. Where cores are few the express lane sleeps, and such a lane adds threads under load, whatever number it was given.

## Fix

An added thread shares the seat of an earlier one.

## Test

`a_thread_that_a_sleeping_lane_adds_shares_a_seat` in `lab/runner/src/transport/library_tests.rs`. It tests the choice of a seat, and starts no thread.

    cargo test -p lanebreak-runner a_thread_that_a_sleeping_lane

## Cost

None.

## Review

An independent review saw the test fail without the fix, with "index out of bounds". By reading, no other hook has the mistake: bulk lanes and the lab's switches start only the threads that they are given.
