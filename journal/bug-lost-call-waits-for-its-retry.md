# A call that was lost in an overload or an outage waits 0.55 to 1.9 s

Found as: known-6

Status: open

## How it showed

`lanebreak recovery` has stalls of 530 to 760 ms in its overloads, and of 1.9 s at `--scale 0.1`, where calls end *unknown*. After an outage of 0.4 s at 70% load the stall is 500 to 690 ms.

## Cause

By reading: two losses at the longest timeout and a full queue take 250 + 250 + 213 ms. The 1.9 s is probably the retry budget's trickle, which is 68% of that smaller link, and goes to the calls nearest their deadline.

## What was tried

An independent review let a retry past the window after 250 ms, which gained nothing. After an outage of 0.8 s no cure is possible, since the lost calls alone need 0.56 s of the link. That case is not in the test.

[The changes for ambient delay](bug-ambient-delay-shuts-the-window.md) did not cure it: the test's three cases stall for 1,905, 644 and 592 ms, where they had 1,904, 601 and 556.
By reckoning, no order of retries cures the first. Five times the link's rate arrives, and each caller needs about 0.15 s of answers to learn of it. By then 0.6 s of the link has been sent in excess, so some call
that has left waits that long. Only a caller that held back the first calls of every burst could avoid that. For the two outages no such bound is known.

## Test

An expected failure in `lab/sim/tests/sim/fitting.rs`.

    cargo test -p lanebreak-sim --test sim a_lost_call_does_not_wait_half_a_second_for_its_retry

## Cost

None yet.
