# An outsider that outruns a first hello and a first frame has responses sent to a third party

Found as: an independent review

Status: open

## How it showed

It sees a caller's packets, and the welcome that goes to the address that it forges. It copies the hello and the first frame with that address, and both copies arrive first.
The session's responses then go there. It is what remains of [responses that went to a forged address](bug-responses-went-to-a-forged-address.md). No outcome is false.

## Cause

Until then, the server gets just what a router that rewrites addresses would send.

## What was tried

Nothing. The caller's address under the hello's MAC would shut out callers behind such routers. Checking every packet's source would still let in an outsider that copies them all.

## Test

An expected failure in `crates/proto/src/tests/sessions.rs`: `an_outsider_that_outruns_the_first_frame_too_has_no_response_sent_to_the_address_that_it_forged`.

    cargo test -p lanebreak-proto --lib outruns

## Cost

None.
