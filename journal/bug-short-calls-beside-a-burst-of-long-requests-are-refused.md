# Short calls are refused while a burst of the same caller's long requests fills its session

Found as: an independent review

Status: open

## How it showed

One caller makes 10,000 requests of 20 KB at one instant, to a server with 128 MiB. The link needs 0.16 s, and all are served. But of 100 short calls that it makes meanwhile, 36 end *overloaded*, though the load fits. At 416700f none did.

## Cause

From reading the code: a full session [lets long requests wait](bug-a-burst-of-long-requests-was-refused.md) but refuses short ones, and those that wait take the room as soon as it is free (`express/server/session/requests.rs`).

## What was tried

A shorter wait, of 0.4 or 0.7 s, does not cure it. Keeping some of a session's room for short requests has not been tried.

## Test

An expected failure in `crates/proto/src/tests/long_messages.rs`.

    cargo test -p lanebreak-proto short_calls_beside_a_burst_of_long_requests_are_served

## Cost

None yet.
