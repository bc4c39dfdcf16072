# A burst of thousands of long requests with a short timeout is refused in part

Found as: an independent review

## How it showed

Of 10,000 requests of 20 KB that one caller made at one instant, 7,167 failed with a timeout of 0.6 s and 1,494 with 0.8 s, though the link needed 0.16 s. With 0.8 s, 3 of 100 short calls beside them were refused too.
It is new since 416700f, which served 6,000 such requests with a timeout of 0.75 s.

## Cause

A full session lets a long request [come again](bug-a-burst-of-long-requests-was-refused.md) only while it has over 0.7 s left. The server is told the time that is left, and not how long the call has waited.

## Fix

A request has waited no longer than its session has been full, and the server knows that. So the time that it must have left grows from 50 ms to 0.7 s while the session stays full (rule O7).
In a burst, any timeout may so be used for the same part, 12/19, as the longest.

## Test

`a_burst_of_long_requests_with_a_short_timeout_is_served` in `crates/proto/src/tests/long_messages.rs`. Without the fix 3,178 of 6,000 fail.

    cargo test -p lanebreak-proto a_burst_of_long_requests_with_a_short_timeout

## Cost

At the start of a true overload, a request with a short timeout is refused later. In a session that has been full for over a second it is still refused at once.

## Review

An independent review served single bursts of up to 12,000 requests of 9 to 60 KB, with timeouts from 0.3 s. But with a burst every 450 ms, **3,178 of 6,000 were refused from the fourth on**, though the link was three quarters idle:
bursts under 0.5 s apart counted as one long overload. The count now begins again once every request that found the session full has been taken in.
`bursts_of_long_requests_that_keep_coming_are_served_like_the_first` fails without that.

A second review found that this made a lasting overload worse. Refused requests are recorded too, so the count began again and again. At three times the link, with a timeout of 150 ms,
28,827 of 160,000 calls expired unanswered for 2,899, and 5,478 ended *unknown* for 1,578. The count now begins again only after a break of 50 ms as well, and such overloads fare as they did before.
`a_lasting_overload_of_long_requests_is_not_taken_for_one_burst_after_another` fails without that. Six patterns of bursts, 100 to 450 ms apart, fail no call.

A third found that the break cost bursts that come closer: with one every 90 ms, for half of the link, 3,374 of 84,000 calls failed where none had. In place of a break, the count now needs 50 ms in which no request has lacked the time to wait.
`bursts_of_long_requests_with_hardly_a_break_between_them_are_served` has that load. Six lasting overloads end with the same counts as with the break. Bursts that [run into each other](bug-bursts-that-run-into-each-other-are-refused.md) still fail.

A fourth saw that test fail under the older rule, and ran twelve new loads under both. Eleven ended with the same counts, and the four that fit the link failed no call.
Bursts every 90 ms that need 1.3 times the link had 14,300 of 51,200 calls refused, for 12,132, and one ended *unknown*, for none.
