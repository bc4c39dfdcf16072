# Behind a backlog, a message whose turns are lost waits over 500 ms

Found as: an independent review

## How it showed

Simulated: thousands of pages at once, with 1 to 3% of loss. In 15 of 54 random loads some message went 503 to 690 ms without a byte. 416700f had 17 such loads,
but five of the 15 were new, since [turns are now spread over 200 ms](bug-a-backlog-of-pages-feeds-itself.md). With no loss but a full port, one seed of the
long messages that short calls shut out had come to 499.8 ms.

## Cause

A late turn was repeated only twice. Its message then counted as absent, and its next turn came a whole round later. While short calls filled the link it was not repeated at all.

There was a second cause. A repeat goes before all other turns, and took up to 15 others of its flow with it. Those lost some and earned more repeats, so a flow with none to repeat could wait for 500 ms.

## Fix

A repeat goes alone. A late turn is repeated up to ten times if its flow has brought a chunk meanwhile, from the second on after 16 ms, and also in a silence (rule G6).
Repeating it whether or not the flow is heard was tried: a dead sender's messages then made the others wait 612 ms.

Of 160 random backlogs of 2,000 to 7,000 pages with 1 to 8% of loss, 19 had a wait of over 500 ms, and up to 916. Now none has, and the longest is 444 ms.

## Test

In `lab/sim/tests/sim/long_messages.rs`: `a_message_whose_turns_are_lost_does_not_wait_a_second_round`, `turns_keep_a_backlog_moving_amid_heavy_loss` and `repeated_turns_do_not_keep_other_flows_waiting`.

    cargo test -p lanebreak-sim --test sim turns

## Cost

A lossy backlog makes more sends. The wire is unchanged.

## Review

An independent review of the first four repeats saw `a_message_whose_turns_are_lost_does_not_wait_a_second_round` fail without them, with waits of 600 to 870 ms. On ten more seeds the longest was 446 ms, but with 6% of loss four had 526 to 724 ms.
`the_turns_of_a_dead_sender_do_not_hold_up_those_of_the_living` also passed with turns repeated whether or not the flow is heard, so it did not guard that condition.
With the ten repeats it ran 40 loads, with 3 to 10% of loss and those four among them. The longest wait was 412 ms, and no call failed.

A second review added `the_turns_of_a_dead_sender_are_not_repeated`, in `crates/proto/src/tests/long_messages.rs`, which fails without that condition. With larger backlogs it found [a bug of its own](bug-a-dead-senders-turns-held-up-the-living.md).

A later review added busy cores. Several loads with 5% of loss that had waited 504 to 1,173 ms now wait under 450. [With heavy jitter some still wait longer](bug-a-pressed-host-amid-jitter-stalls-or-fails-calls.md).
