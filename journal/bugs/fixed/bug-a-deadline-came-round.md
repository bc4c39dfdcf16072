# A request that was held for 36 minutes started its handler

Found as: an independent review

## How it showed

A request is held in the network, its ACK is lost, and its caller then only checks the session, by `connect`. After 36 minutes the request arrives, and runs.
So did one that lay for as long in a stopped server's socket, if the kernel did not say for how long. The call had ended *unknown*, which stayed true.

## Cause

`start_by` has 32 bits of microseconds, so one that passed over 35 minutes ago seems yet to come (rule D4). That was thought safe, since a number is soon recorded. But only a later call records it, and any frame keeps the session.

## Fix

A session takes no frame once it has had no new call in time for 30 minutes, and is not validated after 29. A wider field would have cost every request four bytes.

## Test

`crates/proto/src/tests/deadlines.rs`: `a_request_that_is_held_until_its_deadline_has_come_round_does_not_start`, and `a_request_that_lies_in_a_socket_until_its_deadline_has_come_round_does_not_start`.

    cargo test -p lanebreak-proto --lib deadlines

## Cost

A caller that only ever checks a session gets a new one every 20 minutes, which counts among `sessions_forgotten`.

## Review

An independent review saw both tests fail without the fix. It found [the same mistake at the caller](bug-a-reading-came-round.md).
A first call after 29 minutes of checks ended *unknown*, if its request was still lost when the session was next checked, and so replaced. A second review staged that, in `a_first_call_after_half_an_hour_of_checks_is_not_lost_with_its_session`.
A caller now forgets a session that has had no answer for 20 minutes, at a moment when no call is open. So the first test above no longer reaches the server's limit, which the second still does.
The limit of 29 minutes went when clocks got 64 bits. Its load is `a_session_that_has_only_been_checked_for_half_an_hour_takes_a_call`.
