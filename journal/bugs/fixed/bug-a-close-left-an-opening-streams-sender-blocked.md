# A close left the sender of an opening stream blocked for good

Found as: an independent review of 0e476101, bindings-7

## How it showed

A thread was blocked in `lb_stream_send` on a full window, while its stream was still opening. Another called `lb_close`. The send never returned, in 12 runs of 12 (P33). A Rust sender did the same, if nobody polled its `open`.

## Cause

Only the sweep on the endpoint's thread for streams polled such an opening, and the close dropped that task. So the opening kept the requests open.

## Fix

The sweep stops the requests of its openings as it is dropped. That serves every language. An opening that comes after the close gets a sweep that is dropped at once.

## Test

`scripts/check-closes` now closes streams that are unanswered, opening, open and draining, in all four languages. A short form of each runs with the other tests:

    cargo nextest run -p lanebreak-stream in_any_state

## Cost

The sweep keeps a reference to a stream's requests for up to 100 ms after it has opened.
