# A handler that called `finish()` was dropped, and its client was told that all went well

Found as: streams-6

## How it showed

A handler with nothing to say called `responses.finish()` and then stored its requests. The client got a clean end, and 0 of 20 were stored. One that finished and then failed gave its client `Ok`.
`write` with a trailer did the same.

## Cause

`finish` ended the responses at once. The server then dropped the handler, or ignored its result.

## Fix

Only the handler's result ends the responses (`server/run.rs`). Its trailer waits for that, and an error or a panic takes the trailer's place. Items that were written with the trailer leave
once the handler next waits or returns, so gRPC's headers that are also trailers still arrive with the end.

## Test

In `crates/stream/tests/streams/endings.rs`:

- `a_handler_that_has_finished_its_responses_runs_to_its_end_before_its_client_is_told`
- `a_handlers_error_or_panic_after_its_trailer_reaches_the_client_after_the_items`

```text
cargo test -p lanebreak-stream --test streams -- a_handler_that_has_finished_its_responses_runs_to_its_end_before_its_client_is_told a_handlers_error_or_panic_after_its_trailer_reaches_the_client_after_the_items
```

## Cost

A handler that finishes and then never returns keeps its stream open, as `Exchange` always said.

## Review

An independent review read the fix and reran the first reproduction, and found nothing.
