# A hostile server filled its caller's send queue, and calls to other servers failed

Found as: proto-3

## How it showed

A member said MISSING of each of 1,000 calls every millisecond. The caller grew by hundreds of megabytes, and its pings to a healthy server failed.

## Cause

Each MISSING or ANSWERED with a fresh stamp, which a server can make up, queued another copy or FETCH. Only a server's queue was bounded.

## Fix

A server gets one repair for each probe that was really sent, so the retry budget bounds them (rule R2). And only one copy of a request, or one FETCH, waits at each priority (rule W7).

## Test

`crates/proto/src/tests/bounds.rs`: `a_server_gets_one_copy_for_each_probe_however_often_it_says_that_something_is_lost` and `however_often_a_request_is_missed_one_copy_of_it_waits`.

    cargo test -p lanebreak-proto --lib bounds

## Cost

None known.

## Review

An independent review read the change and ran the first reproduction again, which holds.
