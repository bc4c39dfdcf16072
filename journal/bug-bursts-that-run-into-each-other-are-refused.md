# Bursts of long requests that run into each other are refused in part

Found as: an independent review

Status: open

## How it showed

In simulation, one caller makes 4,000 requests of 9 KB every 45 ms, with a timeout of 0.3 s. That is two thirds of the link. At a server with 128 MiB of `memory_bytes`, 1,749 calls of nine bursts fail, and with 1 GiB none.
So do 6,000 every 60 ms with a timeout of 0.6 s, from the ninth burst on. It was not tried on real processes.

## Cause

By reading: a long request that finds its session full is ignored, and comes again. If the next burst begins before all have, the session counts as full without a break, as in an overload.
The time that a request must have left in order to wait then [grows past its timeout](bug-a-burst-of-long-requests-with-a-short-timeout-is-refused.md) (rule O7).

## What was tried

Three rules for when that count begins again. These loads fail under each. Counting from the oldest request that still waits has not been tried.

## Test

`bursts_of_long_requests_that_run_into_each_other_are_served` in `crates/proto/src/tests/long_messages.rs` is an expected failure.

    cargo test -p lanebreak-proto run_into_each_other
