# An outsider could move a live session, or a new one to another port

Found as: an independent review, C23 and C66

## How it showed

By reading, and then on the tests' network. An outsider that was 150 ms ahead had a live session's responses sent to another host. With a lead of 0.5 ms it had a new session's sent to another port of the caller. Wire version 2 allowed neither.

## Cause

A caller believed in any address after 100 ms, and in any port of its own IP address at once.

## Fix

Another port is a translation like any other, and is waited for once. A session that has been seen at its caller's very address has no NAT, so it believes in no other IP address until it has had no answer for 2 s. Whoever holds packets for so long is on the path.
A new session's wait now counts from the first doubtful welcome, so a server that stands still gives an outsider no lead.

## Test

`crates/proto/src/tests/copies.rs`: `an_outsider_that_is_far_ahead_diverts_no_response_of_a_live_session_to_another_host` and `an_outsider_diverts_no_response_of_a_new_session_to_another_port_of_its_caller`.

## Cost

If a NAT appears on the path of a live session, its calls fail for 2 s, as a TCP connection would for good. What wire version 2 had too is [still open](../open/bug-an-outsider-passes-for-a-router.md).
