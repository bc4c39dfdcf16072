# Behind a router that rewrites addresses, a call with a short timeout failed if it needed a new session

Found as: an independent review

## How it showed

With the caller's source address rewritten, first calls with timeouts of 3, 10 and 50 ms ended "not executed". A caller on a wildcard, whose kernel does not tell a packet's destination, waited 144 ms for a session.

## Cause

It came with [welcomes that are tied to an address](../open/bug-an-outsider-passes-for-a-router.md). Such a caller can use none, and the server sent no other until the hellos had gone on for 100 ms.

## Fix

The caller decides, by a flag in its hello (rule S8). It waits for a quarter of a call's time at most. Once it has seen that it cannot tell its own address, it does not wait at all.

## Test

`crates/proto/src/tests/sessions.rs`: `a_router_that_rewrites_a_callers_address_costs_no_call_with_a_short_timeout` and `a_caller_that_does_not_know_its_own_address_waits_for_one_retry_and_then_no_more`.

    cargo test -p lanebreak-proto --lib sessions

## Cost

One bit of a hello, in wire version 2. Calls with timeouts under 400 ms have less protection from that outsider. Behind such a router a new session still takes one retry, which comes after 2 ms at the soonest.

## Review

An independent review made 18,077 calls from behind such a router, with mixed timeouts of 5 ms to 1.9 s and restarts between them. No call that began a handshake failed, and every outcome was true.
But 291 later ones ended "not executed". By reading, a short call that joins the handshake of a longer one gets no hello of its own, and the next retry can come too late for it. The guide does not support such a router.
