# A call that was lost in an overload or an outage waits 0.55 to 1.9 s

Found as: known-6

Status: open

## How it showed

`lanebreak recovery` has stalls of 530 to 760 ms in its overloads, and of 1.9 s at `--scale 0.1`, where calls end *unknown*. After an outage of 0.4 s at 70% load the stall is 500 to 690 ms.

## Cause

By reading: two losses at the longest timeout and a full queue take 250 + 250 + 213 ms. The 1.9 s is probably the retry budget's trickle, which is 68% of that smaller link, and goes to the calls nearest their deadline.

## What was tried

An independent review let a retry past the window after 250 ms, which gained nothing. After an outage of 0.8 s no cure is possible, since the lost calls alone need 0.56 s of the link. That case is not in the test.

## Test

An expected failure in `lab/sim/tests/sim/fitting.rs`.

    cargo test -p lanebreak-sim --test sim a_lost_call_does_not_wait_half_a_second_for_its_retry

## Cost

None yet.
