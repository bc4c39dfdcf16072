# A receiver that pauses amid long jitter fails long calls

Found as: an independent review

Kind: Calls that fail though their load fits

Users see: With 25 ms of jitter, a receiver that is often paused gets half the goodput that the first release got, and some long calls fail.

## How it showed

The scoreboard's `crowds:127` has ten senders with 25 ms of jitter, and a receiver that is paused for 53 ms of each 100. The first release fails no call, and its long calls take 0.55 s on average. This controller fails 10, of which 3 end unknown, and the mean is 1.3 s.
The cause was not traced, and the load was not run on TCP. The held-out loads also have [more errors than the first release had](../../runs/an-independent-review-of-bulk-control.md#the-controller).

## Test

`lab/sim/tests/sim/ambient_delay.rs`, as an expected failure.

    cargo test -p lanebreak-sim --test sim a_receiver_that_pauses_amid
