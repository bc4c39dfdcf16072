# C gave the token of a try that never waited, even after its stream was freed

Found as: an independent review of 0e476101, bindings-9 and design-11

## How it showed

`lb_stream_send` gave `LB_PROGRESS_ITEM`. After `lb_stream_finish` and `lb_stream_free`, `lb_poll` gave that send's token, in 5 runs of 5. A loop whose tokens are pointers would use freed memory (P250).

## Cause

Each try left a waker that posted its token. And nothing could take a posted token out of the queue.

## Fix

The queue holds a stream's `Waiter`, and `lb_poll` takes the token from that at the last moment. Only a try that waits sets a token. A later try withdraws it, and `lb_stream_free` withdraws all three, that of `lb_stream_accept` too.
Go had relied on a token after a free, and now has a channel for that.

## Test

`a_token_comes_only_after_a_wait_and_never_after_its_stream_is_freed` in `crates/c/tests/api.c`.

## Cost

A program that waited for a token after `lb_stream_free` must not. A try no longer allocates a waker.
