# A handler was told of more time than it had

Found as: an independent review

Status: mended

## How it showed

A request was held on its way for 200 ms. `Request::deadline` then lay 200 ms after its caller had given up. So did Python's `time_left`.
A handler that passed its time on to other calls gave them too much.

## Cause

A server knows two bounds of its caller's deadline. One counts from the request's arrival, and is late by the way there (rule D1). The other is stated on the server's clock, and is early by the way back (rule D4).
Only the decision to start a handler used the second.

## Fix

Handlers are shown the stated deadline.

A handler that runs is still stopped by the later bound, and `is_cancelled` goes by that. The stated one can be far too early, and to stop by it would fail calls that can succeed.
For that reason a stream's `Exchange::deadline` stays the later one too: the gRPC server enforces it.

## Test

`crates/lanebreak/tests/api/deadlines.rs`: `a_handler_is_not_told_of_the_time_that_its_request_spent_on_its_way_as_if_it_were_left`.

    cargo test -p lanebreak --test api as_if_it_were_left

## Cost

If the server's reading of its clock was held up on its way to the caller, handlers are shown that much less time than they have, until the next reading.
