# Short calls are refused while a burst of the same caller's long requests fills its session

Found as: an independent review

## How it showed

One caller makes 10,000 requests of 20 KB at one instant, to a server with 128 MiB. The link needs 0.16 s, and all are served. But of 100 short calls that it makes meanwhile, 36 end *overloaded*, though the load fits. At 416700f none did.

## Cause

From reading the code: a full session [lets long requests wait](bug-a-burst-of-long-requests-was-refused.md) but refuses short ones, and those that wait take the room as soon as it is free (`express/server/session/requests.rs`).

## Fix

A shorter wait, of 0.4 or 0.7 s, does not cure it. Long requests now begin to wait at a smaller share than that at which calls are refused (rule O7), which leaves short ones 2 MiB or more.

## Test

`short_calls_beside_a_burst_of_long_requests_are_served` in `crates/proto/src/tests/long_messages.rs`.

    cargo test -p lanebreak-proto short_calls_beside_a_burst_of_long_requests_are_served

## Cost

A session has a sixth fewer long requests under way before the rest wait.

## Review

An independent review found that the test lost its mark of expected failure and nothing else. It passes, and fails if long requests have the same share as other calls.
On the same virtual network, no call failed with 20,000 or 40,000 long requests, nor when three more callers added 5,000 each.

It also found that long requests with 0.7 s or less left did not wait, and so still took that room: with a timeout of 0.8 s, 3 short calls were refused.
[They now wait too](bug-a-burst-of-long-requests-with-a-short-timeout-is-refused.md), and that load fails no call with timeouts from 0.3 s up. Long requests that do not fit their timeouts are [an open bug](bug-hasty-long-requests-take-short-calls-room.md).

From reading the code: the room kept is a thirtieth of what other sessions leave free, so "2 MiB or more" holds only for a session that is alone.
