# After a late welcome, a long request expires early

Found as: other draws of a seed of the swarm

Kind: Calls that fail though their load fits

Users see: If a session's welcome waits in a queue for most of a second, a long request that follows can end *not executed* with half of its time left.

## How it showed

Seed 963530 passed on its own draw, but failed on 38 of 60 others. A change of the bulk lane's timing then made its own draw fail too.

## Cause

The caller states its deadline by the clock in the welcome, which is 870 ms old (rule D4). The server refuses the request if it is whole after that time, unless the caller has stated a better one by then.

## What was tried

A server now tells its clock at once while a request's `start_by` leaves it under half of its time. The seed's own draw passes again, but 21 of 60 still fail. A caller states the better time only with its next poll, and a request may be whole before that.

## The fix

The server does not record a long request whose `start_by` leaves it under half of its time, and asks for it again. None of 30 draws fails, for 24.
With a true round trip that long, the request could not have had its grants in time either.

## Test

In `lab/sim/tests/sim/swarm.rs`.

    cargo test -p lanebreak-sim --test sim after_a_late_welcome

## Cost

One more small frame in each answer to such a request, and one round trip for a long one.
