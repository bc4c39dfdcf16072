# If a caller's wall clock stepped twice between two reads, a held request could start late

Found as: an independent review

## How it showed

It is what was left of [a step forward](bug-a-clock-that-steps-forward-puts-deadlines-off.md). No real clock was stepped. A caller is handed an answer as 300 ms older than it is, as after a step back and forward again.
Its next request has 100 ms, is held for 200, and starts its handler.

## Cause

Two steps that cancel out leave no trace at the next read. The caller believed the kernel's stamp, and so took the server's clock to be further on than it was (rule D4).

## Fix

A reading counts from when it is read. Its wait in the socket is believed only as far as the earlier reading bears it out, so no stamp can put a deadline off.

## Test

`crates/proto/src/tests/deadlines.rs`: `a_request_does_not_start_late_if_an_answer_seemed_to_have_waited_in_its_callers_socket`, and for the cost `a_caller_that_was_paused_with_a_reading_in_its_socket_loses_no_call`.

    cargo test -p lanebreak-proto --lib deadlines

## Cost

A new session has no earlier reading. Its first requests have less time to start, by as long as its welcome lay in the socket. One that has none left is sent again.

## Review

An independent review saw the test fail without the fix. By its reading, a stamp can no longer carry a reading beyond the earlier one, and a paused caller loses no more than that cost says.
A step of 2,000 calls or one-way messages to 250 new peers, whose welcomes waited 0.3 to 1.8 s for a paused caller, lost none. From 1 s on, over half were sent again.
