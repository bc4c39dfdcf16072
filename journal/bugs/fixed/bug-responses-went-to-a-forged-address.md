# An outsider that outran a first hello had responses sent to a third party

Found as: an independent review

## How it showed

It copied the hello with another source address, and passed the welcome on. The server sent that session's responses to the forged address for about a second.

## Cause

Any authentic frame confirmed a session, wherever it came from.

## Fix

An unconfirmed session is unknown to a packet from another IP address (rule K7). The caller gets a RESET, and opens a session of its own.

## Test

`crates/proto/src/tests/sessions.rs`: `an_outsider_that_outruns_a_first_hello_has_no_response_sent_to_the_address_that_it_forged`.

    cargo test -p lanebreak-proto --lib sessions

## Cost

A caller whose source IP address changes between its hello and its first frame loses that session, and its first calls end "unknown".

## Review

An independent review read the change, and ran the tests of wildcards and aliases. An outsider that also outruns the first frame was [a bug of its own](../open/bug-an-outsider-passes-for-a-router.md).
