# When a sender died with most of a backlog, others' messages waited over 500 ms

Found as: an independent review

Status: mended

## How it showed

Simulated: 5,000 to 8,000 requests of 35 KB at once over 1 Gbit/s, of which half to three quarters came from a sender that was killed after 100 to 300 ms.
In 8 of 18 loads of 3,000 or more, a message went 519 to 647 ms without a byte. With nobody killed the longest wait was 359 ms.

## Cause

Each of the dead sender's messages had its late turn repeated before all others. And turns come faster only after a message that is overdue and not absent, so the living waited behind thousands of slow ones.

## Fix

A flow that has left over 128 turns in a row unanswered gets no repeats, and its turns take the shortest gap (rule G6). The longest wait in those loads is now 487 ms. Ending only the repeats left it at 644.

## Test

`a_sender_that_dies_with_most_of_a_standing_backlog_holds_up_nobody` in `lab/sim/tests/sim/long_messages.rs`: `cargo test -p lanebreak-sim --test sim a_sender_that_dies`.

## Cost

A dead sender of many messages is sent its turns faster, though each still no more often than every 47 ms. The wire is unchanged.
