# A burst of some thousands of long requests from one caller was refused in part

Found as: an independent review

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

## Review

An independent review ran twelve bursts of 6,000 to 30,000 requests of 20 KB to 1 MB in virtual time, with up to 5% of loss, round trips of up to 10 ms and timeouts from 0.75 s, each beside 150 short calls that fail fast.
It ran them with the fix, without it, and at 416700f. No request ran twice, and no call was failed as a suspect's. The siege's `member` tests pass. Four bursts that were half refused or worse are now served whole. It found these costs:

- In an overload with loss, some refusals become "unknown": 141 of 6,000 requests of 1 MB with 3% of loss across 5 ms, against none without the fix and 321 at 416700f. Without loss none did.
- In an overload the same caller's short calls wait longer, up to 1.7 s where they took 25 ms (1.9 s at 416700f), and more of them end *overloaded*: up to 113 of 150, against 20 (87 at 416700f).
- Short calls are refused even beside a burst that fits. That was [open then](bug-short-calls-beside-a-burst-of-long-requests-are-refused.md).
- With a timeout of 0.75 s a request can hardly wait: 157 of 6,000 of 20 KB were refused, against none at 416700f.
