# Behind a backlog, a message whose turns are lost waits over 500 ms

Found as: an independent review

Status: open

## How it showed

Simulated: thousands of pages at once, with 1 to 3% of loss. In 15 of 54 random loads some message went 503 to 690 ms without a byte. 416700f had 17 such loads,
but five of the 15 were new, since [turns are now spread over 200 ms](bug-a-backlog-of-pages-feeds-itself.md). With no loss but a full port, one seed of the
long messages that short calls shut out had come to 499.8 ms.

## Cause

A late turn was repeated only twice. Its message then counted as absent, and its next turn came a whole round later. While short calls filled the link it was not repeated at all.

## What was tried

A late turn is repeated up to four times if its flow has brought a chunk meanwhile, and also in a silence (rule G6). Of 97 such loads, two now have a wait of over 500 ms: 503 and 610.
Repeating it whether or not the flow is heard was tried: a dead sender's messages then made the others wait 612 ms.

Those two were not traced. But five turns can still be lost in a row, and shorter rounds would cost a busy receiver more. With 5% of loss each way, one of four runs had 534 ms, for 744.

## Test

In `lab/sim/tests/sim/long_messages.rs`, `a_message_whose_turns_are_lost_does_not_wait_a_second_round` passes, and
`turns_keep_a_backlog_moving_amid_heavy_loss` is an expected failure.

    cargo test -p lanebreak-sim --test sim turns

## Cost

When a sender with half of a backlog of 4,000 was killed, the others waited 408 and 381 ms in two runs, for 404 and 352. The wire is unchanged.
