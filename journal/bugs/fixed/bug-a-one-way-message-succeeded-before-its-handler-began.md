# A one-way message succeeded before its handler had begun

Found as: an independent review, names-3 and journal-47

## How it showed

A Python server was killed just after `send` had returned, and the handler had not reached its first statement (P16). With both ends on one core, that happened in 60 kills of 60.

## Cause

`Job::start` sent the response, and only then was the request given to its handler. Sending wakes the caller, which may take the core.

An inline or deferred handler had the opposite fault. Its response waited for the reading thread, so a message whose handler blocked ended *unknown*.

## Fix

The response is a `Receipt` (`serve/receipt.rs`), which every kind of handler and every binding shares. It is sent when the handler returns or answers, or when a Tokio handler first yields.
A handler that does none of these gives no sign of its start. The watchdog sends its receipt once it has had the request for 50 ms, plus 4 ms for each megabyte that a binding may have to copy, or for half of the call's time if that is less.

A cancellation that comes before the receipt does not reach the handler. A close waits for the receipts, so a message whose handler has the endpoint closed still succeeds.

[A thread that stands still for all of that time](../open/bug-a-one-way-message-succeeds-while-its-thread-stands-still.md) is still open.

## What else was considered

- Answering only when the handler returns is exact, but makes `send` a call. A handler of over 1.9 s would then fail its message.
- Sending the response at the last instant before the handler leaves the cause, which is the waking.

## Test

`crates/lanebreak/tests/api/one_way.rs`. Without the fix its first test succeeds after 89 us, and the inline and deferred cases of `no_kind_of_handler_has_to_finish_first` end unknown.

    cargo test -p lanebreak --test api one_way

## Cost

Whoever waits for a `send` also waits for its handler, for up to 50 ms. A handler that ends its process at once leaves its message *unknown*. Each message costs two more allocations.
