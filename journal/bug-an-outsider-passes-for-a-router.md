# An outsider that outran a first hello and a first frame had responses sent to a third party

Found as: an independent review

Status: mended

## How it showed

It sees a caller's packets, and the welcome that goes to the address that it forges. It copies the hello and the first frame with that address, and both copies arrive first.
The session's responses then go there. It is what remains of [responses that went to a forged address](bug-responses-went-to-a-forged-address.md). No outcome is false.

## Cause

Until then, the server gets just what a router that rewrites addresses would send.

## Fix

The MAC of a welcome to a new session now covers the address that its hello came from, so a welcome that is passed on from a forged address is of no use. The caller takes the true one, which an outsider cannot hold back (rule S8).
A hello that has waited 100 ms gets a welcome as before, so a router that rewrites addresses still works.

So the outsider still succeeds if the real hellos go unanswered for that long. It also does against a caller that dials an alias, whose packets come from a relay in any case.

## Test

`crates/proto/src/tests/sessions.rs`: `an_outsider_that_outruns_the_first_frame_too_has_no_response_sent_to_the_address_that_it_forged`, and one whose outsider copies every packet.
The first used to copy the third packet sent, which was the first frame. It now waits for that frame, which comes later.

    cargo test -p lanebreak-proto --lib outruns

## Cost

A change in wire version 2. A caller that dials an alias checks two MACs for a new session. One whose source address is rewritten, which the guide does not support, or that is bound to a wildcard where the kernel will not tell a packet's destination, waits 100 to 300 ms for each new session.
