# A long one-way message waited for a copy that nobody made

Found as: an independent review of the fix for history-1

## How it showed

A message of 220 MB reached a Python handler in 0.95 s, and the handler ran for 2.5 s. `send` ended `TimedOut` 4 times of 4 (P22). On 0e476101 it succeeded after 1.4 s.

## Cause

A handler that gives no sign counts as started after 50 ms and 4 ns for each byte, in which a binding may copy it. That wait is [no longer cut](bug-a-message-with-a-short-timeout-succeeded-before-its-start.md) to the time that is left. Only Go makes such a copy.

## Fix

Rust's and Python's handlers, and requests that `lb_poll` gives, get no time for a copy. [Go's case is open](../open/bug-a-long-message-to-a-slow-go-handler-ends-unknown.md).

## Test

    cargo test -p lanebreak --test api waits_for_no_copy

## Cost

None.
