# Closing an endpoint hung its calls of 256 KiB or more

Found as: an independent review, clients-16, grpc-16, grpc-17, mixed-17 and bindings-7

## How it showed

Go's `Close` never returned, and a Python `call` never ended, if a request of 256 KiB or a `call_into` of 2 MB was on its way at the close. It took no fault, and fewer than 50 closes.

## Cause

A message that may be striped is also in a registry that all partitions share. Only the message's orderly end took it out. At a close each bulk thread drops its partition, but the registry lasts as long as the endpoint's handle.
The bindings end a call only when its memory is back, and they keep that handle until their calls have ended. Rust's own `Call` does not wait for a loan, so no test in Rust saw it.

## Fix

A partition's sender and reassembler take their own messages out of the registries when they are dropped.

## What else was considered

Emptying the registries after the last bulk thread has ended. That needs a count of threads, and would leave the rule with the driver, so that any other driver of the protocol could forget it.

## Test

`a_close_amid_stripes_gives_back_all_that_was_lent_though_the_endpoint_is_kept` lends a request, a buffer and a server's response, and closes both ends in either leg.

    cargo test -p lanebreak --test api a_close_amid_stripes

The last two tests of `crates/python/tests/test_lent.py` close a server amid `Lent` responses, and an endpoint and a cache amid long calls.

mixed-17 closes an endpoint while 17 threads use it for calls, quorums, pushes and more. It had hung 17 operations in 188 closes, and hung none in 494.

## Cost

None.
