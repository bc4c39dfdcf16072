# A handler was told of more time than it had

Found as: an independent review

Kind: Late ends and late starts

Users see: `Request::deadline`, a stream's `Exchange::deadline` and Python's `time_left` do not count the time that a request spent on its way. So its handler is told of that much too much, and can run on that long after its caller has given up.

## How it showed

A request was held on its way for 200 ms. `Request::deadline` then lay 200 ms after its caller had given up. So did Python's `time_left`.
A handler that passed its time on to other calls gave them too much.

## Cause

A server knows two bounds of its caller's deadline. One counts from the request's arrival, and is late by the way there (rule D1). The other is stated on the server's clock, and is early by the way back (rule D4).
Only the decision to start a handler used the second.
The server cannot tell which is nearer the truth. A request that was held looks the same to it as one whose caller got the server's clock late.

## What was tried

Handlers were shown the stated deadline, and still stopped by the later one. That was undone after the review below.

Then the server measured the hold itself, by the caller's stamps: how much longer a request had lagged behind its stamp than the session's quickest, the hello included. It took that off the one deadline by which a handler is both told and stopped.
That needs no change to the wire. The test below passed with it, and so did the one that the first fix broke.
But a caller whose clock has stood still, as in a paused virtual machine, sends the very same packets as one whose request was held. Its handlers were stopped early, and its calls failed, against rule D1:
`a_clock_that_has_stood_still_costs_no_call` and `a_call_has_all_of_its_time_though_its_callers_clock_has_just_stood_still` both fail with it. It was not kept.
So no rule that looks only at the request can be right in both cases. A fix needs a further exchange with the caller, or a clock that goes on through a pause.

That further exchange was built next. A server neither ran nor recorded a first copy whose two bounds lay over 100 ms apart, and asked for it again, as rule D4 does for one that seems late.
It fails calls that succeed now: `a_call_that_has_just_the_time_for_a_long_path_succeeds` failed, since the way back alone makes that gap. The held request of the test below never ran at all, as no second copy gets through there.
And in a lasting queue the second copy would be held as long as the first. It was committed and undone.

These were not built:

- To stop handlers by the stated deadline too. It is far too early if the server's clock was held up on its way, so calls that can succeed would fail.
- To do that, and have a caller that still waits state a better deadline in its polls, as it does for a long request. That could mend it, but a call would then depend on polls that it can now lose.
  It would also move a deadline after the handler has read it. Go's contexts, streams and `timeout_at` read it once, so a caller whose thread was late for its welcome would have those cut short.

## Test

`crates/lanebreak/tests/api/deadlines.rs`: `a_handler_is_not_told_of_the_time_that_its_request_spent_on_its_way_as_if_it_were_left`. It is an expected failure.

    cargo test -p lanebreak --test api as_if_it_were_left

## Review

An independent review found that showing the stated deadline broke rule D3, and the audit's rule `handler.stop` with it. A handler ran on past the deadline that it had been shown by a whole round trip, with `is_cancelled` false.
With a request held for 600 ms it still ran 300 ms after. By reading, a handler that passed its time on could also fail calls that had the time, if the stated deadline was early.
Too much time fails no call, so the old bug was the lesser. `the_handler_of_a_request_that_was_held_on_its_way_is_dropped_at_the_deadline_that_it_was_shown` fails with that fix.

In two runs of the audit's scene `heal`, handlers were shown up to 79 and 183 ms too much.

A second review found the undoing complete. A stream's `Exchange::deadline` has the same fault, since it is reckoned from its `Open`'s.
