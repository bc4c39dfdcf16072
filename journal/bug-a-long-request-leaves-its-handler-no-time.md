# A long request is held so long that its handler cannot finish in time

Found as: bulk-3

Status: open

## How it showed

Simulated, beside 9 Gbit/s of shorter messages: a request of 64 MB, which needs 55 ms of the link, was let in after 1.2 to 1.8 s.
Its handler of 0.75 s ran, and its caller was told "unknown".

## Cause

A message became urgent only with 35% of its time left. The handler and the response of a call that fits may need more.

## What was tried

Nothing yet.

## Test

`lab/sim/tests/sim/long_messages.rs`: `cargo test -p lanebreak-sim --test sim a_long_request_is_let_in`

## Cost

None: nothing has changed.
