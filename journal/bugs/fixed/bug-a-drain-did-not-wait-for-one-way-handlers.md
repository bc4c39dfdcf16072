# A drain did not wait for the handlers of one-way messages

Found as: an independent review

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

## Review

An independent review undid the fix and saw its test fail. Handlers that panicked, or whose runtime was dropped, did not prolong a drain. Under a flood it ended once those that had begun were done.
A responder that was never dropped, or a blocking or async handler that waited for the drain, held it for two seconds: `a_one_way_handler_that_waits_for_a_drain_does_not_wait_for_ever`.
An inline handler must not block, and one that waits for a drain hangs, whether it has a call or a message.

Each further `drain` began the two seconds anew, for the earlier ones too. So beside a stuck handler, a program that asked every second never saw one end. They now count from the first:
`a_second_drain_gives_the_handlers_of_one_way_messages_no_more_time`. A message that was still queued then has only what is left of them.

A second review saw that test fail without the change, and found nothing more by reading. The tests that run in real time passed twenty times beside a build.
