# When a sender died with most of a backlog, others' messages waited over 500 ms

Found as: an independent review

## How it showed

Simulated: 5,000 to 8,000 requests of 35 KB at once over 1 Gbit/s, of which half to three quarters came from a sender that was killed after 100 to 300 ms.
In 8 of 18 loads of 3,000 or more, a message went 519 to 647 ms without a byte. With nobody killed the longest wait was 359 ms.

## Cause

Each of the dead sender's messages had its late turn repeated before all others. And turns come faster only after a message that is overdue and not absent, so the living waited behind thousands of slow ones.

## Fix

A flow that has left over 128 turns in a row unanswered gets no repeats, and its turns take the shortest gap (rule G6). The longest wait in those loads is now 487 ms. Ending only the repeats left it at 644.

On 500 other loads of that kind, with the sender killed, paused or cut off, 42 still had a wait of 500 ms or more. So once such a flow has been silent for 47 ms, its turns take an eighth of that gap.
That left 7 of the 500, with up to 634 ms.

A trace of one showed why. The sender died with 991 turns in its hands. It had been heard since each was given, so they passed for lost, and each was repeated ten times before all others.
Whether a flow is gone is now asked when a repeat is due, and not when its turn is given, and it holds for those too.
Of 80 loads of 6,000 to 10,000 messages, 7 had waited 500 to 643 ms. Of 60 new ones, none now waits over 388 ms.

## Test

`a_sender_that_dies_with_most_of_a_standing_backlog_holds_up_nobody` in `lab/sim/tests/sim/long_messages.rs`: `cargo test -p lanebreak-sim --test sim a_sender_that_dies`.
Its last two cases fail without the shorter gap. `a_sender_that_dies_when_its_backlog_is_overdue_holds_up_nobody` fails without the last change.

## Cost

A dead sender of many messages is sent its turns faster, though each still no more often than every 47 ms. The wire is unchanged.

## Review

An independent review ran those 500 loads, added the shorter gap, and opened this entry again. It also ran 160 loads whose sender came back after 20 to 250 ms. None had an error or a wait of 500 ms.

A second review attacked the shorter gap with 60 loads in which one or two senders were paused or cut off for 20 to 200 ms. None had an error, and the longest wait was 477 ms.
That review made the last change. A third ran 80 new loads of 3,000 to 9,000 messages, pushed or pulled, with up to 4% of loss, whose sender was killed, paused or cut off. None waited 500 ms.
