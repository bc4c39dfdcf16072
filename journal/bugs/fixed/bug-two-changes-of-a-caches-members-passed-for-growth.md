# Two changes of a cache's members passed for growth

Found as: an independent review, second-1

## How it showed

Within one slow round of a client, a service went from A and S to B, and then to A, S and C. All 65 values that had been replaced at B came back from A (P270).

## Cause

The client compared only the lists at two rounds' starts, and so attested that A had kept its keys.

## Fix

A longer list counts as growth only after exactly one change.

The same mistake was in two more places, by reading. A member's address was looked at only as a round began, so a name could be pointed away and back unseen. It is now looked at with the members.
And a client read its clock after the members, so a pause between the two made it attest a time that it had not seen.
Changes between two looks do no harm: those are under a lease apart, and no key is changed elsewhere within a handover.

## Test

The model has the whole history, as `members_that_are_replaced_and_return_with_one_more_within_a_round_give_no_stale_hit`.
    cargo test -p lanebreak-cache --lib pass_for_growth

## Cost

Two additions within one round count as a new list, so older values can miss.
