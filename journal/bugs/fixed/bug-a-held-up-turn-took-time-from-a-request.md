# A turn that lost its core took that time from the requests that it then opened

Found as: an independent review

## How it showed

On a virtual clock, a server's thread began a turn and was held up for 300 ms. It then opened a request that another thread had read meanwhile. The request's deadline lay 300 ms before its caller's, against rule D1.
So a request could be refused as *expired*, or its handler be stopped, while its caller still had time. The outcome was true. By reading, a caller timed a round trip too short in the same way, and kept that as its least.

## Cause

A turn reads the clock once, and dealt with every packet as of then, even one that arrived later. Only the server's clock in a packet was dated by its arrival.

## Fix

No packet is dealt with as of a time before it arrived (`Express::handle_arrival`).

## Test

`crates/proto/src/tests/deadlines.rs`: `a_request_loses_no_time_if_its_server_was_held_up_in_the_turn_that_opened_it`.

    cargo test -p lanebreak-proto --lib held_up

## Cost

None.

## Review

An independent review saw the test fail without the fix. The rest of such a turn runs as of an earlier time than its packets did.
So the protocol's tests were run with packets dealt with up to 30 ms ahead of all else. That upset 21 of them, as time taken from the future would, but nothing in the library panicked.
