# Thousands of answers that are ready at one instant end "response refused"

Found as: an independent review

Status: open

## How it showed

One caller has 10,000 calls running, and their handlers all answer with 4,000 bytes at once. 2,601 end "executed: response refused", though the link needs 35 ms for all. The outcome is true.
It is what remains of [the limit of 4,022 running calls](bug-a-server-ignored-calls-beyond-four-thousand.md).

## Cause

Beyond the session's share of memory, 32 MiB by default, an answer is not saved and is only queued once. The send queue has a smaller share, and drops it (rules O7 and W7).

## What was tried

Letting answers take three quarters of the partition, as long responses may of the endpoint, passes the test. But it only moves the limit, and one member can then hold 42 MB where
`answers_that_come_long_after_their_requests_were_let_in_stay_within_the_limit` allows 17. It was not kept. The answers would have to wait where long responses do, and count against `memory_bytes`.

## Test

An expected failure in `crates/proto/src/tests/bounds.rs`: `thousands_of_answers_that_are_ready_at_one_instant_all_arrive`.

    cargo test -p lanebreak-proto --lib thousands_of_answers

## Cost

None.
