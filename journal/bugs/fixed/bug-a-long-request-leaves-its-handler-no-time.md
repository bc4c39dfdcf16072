# A long request is held so long that its handler cannot finish in time

Found as: bulk-3

## How it showed

Simulated, beside 9 Gbit/s of shorter messages: a request of 64 MB, which needs 55 ms of the link, was let in after 1.2 to 1.8 s.
Its handler of 0.75 s ran, and its caller was told "unknown".

## Cause

A message became urgent only with 35% of its time left. The handler and the response of a call that fits may need more.

## Fix

A message that newer ones keep passing is urgent with 70% of its time left (rule A1). Messages that began together are not affected,
so an incast still goes shortest first.

## Test

`lab/sim/tests/sim/long_messages.rs`: `cargo test -p lanebreak-sim --test sim a_long_request_is_let_in`

## Cost

Time counts as short sooner under steady traffic, and queues are then deeper. See also [the other half of the fix](bug-steady-shorter-traffic-starves-a-long-message.md).

## Review

An independent review ran the first reproduction again, unchanged, and it held.
