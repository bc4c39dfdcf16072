# A cut item was delivered as whole when a `Receiver` was passed on

Found as: streams-5

## How it showed

A `recv()` was dropped in the middle of an item of 200,000 bytes, and the receiver then given to `Client::open`. The handler got an item of 134,592 bytes, and no error.

## Cause

`open` read the receiver's pipe, and ignored the pieces that the receiver had already taken from it, and whether it had given up on an item that was too long.

## Fix

Those pieces go back to the front of the pipe. A receiver that has overflowed, or is known to end in an error, opens no stream: that is "not executed".

## Test

In `crates/stream/tests/streams/endings.rs`:

- `an_item_stays_whole_when_its_receiver_is_passed_on_after_a_recv_was_dropped`
- `the_rest_of_an_item_that_was_too_long_is_not_passed_on`

```text
cargo test -p lanebreak-stream --test streams -- an_item_stays_whole_when_its_receiver_is_passed_on_after_a_recv_was_dropped the_rest_of_an_item_that_was_too_long_is_not_passed_on
```

## Cost

None known.

## Review

An independent review found that the pieces which go back could [end the stream that they came by](bug-passing-requests-on-took-back-promised-room.md).
