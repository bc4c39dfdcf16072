# A burst of some thousands of long requests from one caller was refused in part

Found as: an independent review

Status: mended

## How it showed

Of 3,000 requests of 20 KB that one caller made at one instant, 167 ended *overloaded*, though the link needed 50 ms for all. At 416700f all were served.

## Cause

The fix of [the limit of 4,022 calls](bug-a-server-ignored-calls-beyond-four-thousand.md) made a full session refuse new calls, where it had ignored them. That is right for slow handlers, which keep their room.
But long requests give theirs up as fast as the link takes them.

## Fix

A long request that finds its session full is ignored, and so comes again, while it has over 0.7 s left. After that it is refused (rule O7).

## Test

`long_requests_beyond_their_sessions_share_wait_for_room` in `crates/proto/src/tests/long_messages.rs`. The test after it shows that an overload still ends with refusals, and not "unknown".

    cargo test -p lanebreak-proto long_requests_

## Cost

In a true overload those requests are refused after 1.2 s, and not at once, and their retries use the caller's budget meanwhile.
