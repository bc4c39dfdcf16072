# A cache's client wrote to a buffer after it had closed

Found as: an independent review

## How it showed

One thread of Python was in `get_into`, and another closed the `Cache`. In 4 of 2,175 tries a value was written after `close` had returned, which says that none will be. That could spoil memory which had been given another use.

## Cause

`close` stopped the lanes. But a value of up to 8 KiB is copied into its buffer by whoever waits for it, and that may be later.

## Fix

`close` waits for a poll of a load that is under way, and each later poll fails its key.

## Test

In `crates/cache/tests/cache.rs`:

    cargo test -p lanebreak-cache --test cache -- once_the_client_has_closed within_the_poll

## Cost

A few atomic operations for each poll of a load, not measured.

## Review

An independent review saw the test fail without the fix, and found that the fix could hang: `close` waited for itself if a buffer's destructor or method called it from within the poll.
So would a waker, since a poll reads the socket. The wait now covers only each value's call, so a batch keeps the hits that it had, and its buffers are dropped outside the wait.
A `close` from within such a poll ends the calls, but does not wait for the polls under way. Python runs no code there.

A second review closed 400 clients from two threads while three others loaded. None hung, no buffer was touched after a `close` had returned, and all 4,648 hits were whole.
