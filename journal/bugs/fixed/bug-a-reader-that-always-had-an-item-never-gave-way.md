# A stream's reader that always had an item never let its loop or runtime run

Found as: an independent review of 0e476101, bindings-5 and bindings-6

## How it showed

`async for` over an endless stream, with some tens of microseconds for each item, outlasted `asyncio.wait_for(..., 4)` by over 11 s, and 7 of 13 calls to that loop's handler timed out (P90, P52).
Two uploads stopped a tonic server of two workers: 24 of 30 unary calls missed a deadline of 1 s (P83).
A greenlet's reader and writer had the same fault, which a test then showed.

## Cause

The library's own thread refills a stream's window. So behind a faster writer a reader never has to wait, and it gave way only when it did.

## Fix

In Rust, `recv` and `ready` take part in Tokio's budget. The waits that stop a handler do not, or a handler that spent its budget at each poll could never be stopped.
In Python, a task or a greenlet that has not waited for a millisecond gives way before it takes the next item. A generator on a greenlet does so after 64 items, as one in a task did.
The `wait_for` then fired at 4.0 s, and none of 44 calls failed. [The decision](../../decisions/who-owns-a-streams-end-turns-and-pauses.md) has the other options.

## Test

    cargo nextest run -p lanebreak-stream turns::
    scripts/test-python -k 'gives_way or give_way'

## Cost

Python reads the clock once or twice for each item. A task that awaits other things between two items takes one more turn of its loop for each.
As with Tokio's own channels, another executor's `block_on` within a Tokio task needs `block_in_place`.
