# A drain did not wait for the handlers of one-way messages

Found as: an independent review

Status: mended

## How it showed

A sender was told that its message had been delivered. The server drained, closed and exited 50 ms later, while the handler still ran. So a gentle restart lost work that nobody would send again,
though a drain promises to finish the calls that have begun.

## Cause

A one-way message is answered as its handler starts, and a drain counted only unanswered requests.

## Fix

An endpoint counts the one-way handlers that are running, and a drain waits for them for as long as it can wait for a call: about two seconds.

## Test

`a_drain_waits_for_the_handler_of_a_one_way_message` in `crates/lanebreak/tests/api/lifecycle.rs` failed before. `drain_tests.rs` has the limit.

## Cost

Two atomic operations for each one-way message, not measured. A one-way handler that itself waits for a drain now waits two seconds.
