# A stream that ended in the middle of an item looked complete

Found as: an independent review

## How it showed

A broken peer sent a piece that continues, and then a good end. The reader lost that item, and saw a clean end.

## Cause

Nothing compared the end with the piece before it.

## Fix

A pipe remembers whether its last piece continues, and makes a good end after such a piece an error. That covers both directions, and a receiver that is passed on.

## Test

In `crates/stream/tests/streams/endings.rs`:

- `a_direction_that_ends_in_the_middle_of_an_item_ends_with_an_error`

```text
cargo test -p lanebreak-stream --test streams -- a_direction_that_ends_in_the_middle_of_an_item_ends_with_an_error
```

## Cost

None known.

## Review

An independent review read the fix, and found nothing.
