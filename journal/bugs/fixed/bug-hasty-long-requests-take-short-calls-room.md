# Long requests that have no time to wait get the same caller's short calls refused

Found as: an independent review

Kind: Calls that fail though their load fits

Users see: While thousands of a caller's long requests fill its session and cannot meet their timeouts, some of its short calls to that server are refused too.

## How it showed

On the virtual network one caller makes 10,000 requests of 20 KB at once, with a timeout of 0.1 s, to a server with 128 MiB. The link needs 0.16 s, so many must fail. But 6 short calls beside them end *overloaded* too, though they have two seconds (P22).
Beside 15,000 echoes of that size, a third of 2,400 short calls do. It was seen only where long requests failed too.

## Cause

A long request with too little time to wait is admitted like a short call (rule O7), and so takes [the room that is kept for those](bug-short-calls-beside-a-burst-of-long-requests-are-refused.md).

## What was tried

Two rules were built. Each refused no short call in thirteen loads like the first, and each harmed another load, so neither was kept.

- Such a request is refused at the long requests' share. Then 61 of 20,000 requests with a timeout of 0.6 s fail, where none did.
- Short calls get a share of 2/7 while long requests are denied their wait. Then, beside 48,000 short calls, 2,409 of 15,000 long ones end *unknown*, where 1,398 did, and 4,372 succeed, where 6,283 did.

## Fix

Such a request may take most of the short calls' room, but not its last quarter. That is the first rule at a quarter of its strength.

## Test

In `crates/proto/src/tests/long_messages.rs`: `short_calls_beside_long_requests_that_have_no_time_to_wait_are_served`.

    cargo test -p lanebreak-proto --lib no_time_to_wait
