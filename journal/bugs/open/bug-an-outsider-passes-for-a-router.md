# An outsider that outruns a caller's hellos and first frame can have responses sent to a third party

Found as: an independent review

Kind: Security holes

Users see: An attacker who can see a caller's packets, and deliver copies to the server 100 ms sooner (or a quarter of a short timeout), can have a new session's responses sent to a third party. The responses stay encrypted, and no call gets a false outcome.

What to do: Have the network drop packets with forged source addresses.

Proof: A NAT also delivers the caller's packets from another address, and callers behind a NAT must work. Until one of the caller's own packets arrives, the server receives the same packets in both cases. That holds only while nobody tells an endpoint that its network has no NAT, and there is no such setting.

Other tools: QUIC has the same limit: see RFC 9000, section 9.3.3.

## Since wire version 3

Tokens have replaced the tied welcome that is described below (rule V3). A caller that dials an alias is now protected like any other.
The rest stays: after 100 ms, such an outsider cannot be told from a NAT. The responses return to the caller once one of its own packets is validated.

## How it showed

It sees a caller's packets, and the welcome that goes to the address that it forges. It copies the hello and the first frame with that address, and both copies arrive first.
The session's responses then go there. It is what remains of [responses that went to a forged address](../fixed/bug-responses-went-to-a-forged-address.md). No outcome is false.

## Cause

Until then, the server gets just what a router that rewrites addresses would send.

## What was tried

The case that showed it is mended. The MAC of a welcome to a new session now covers the address that its hello came from, so a welcome that is passed on from a forged address is of no use.
The caller takes the true one, which an outsider cannot hold back (rule S8).

A caller that has had no such welcome for 100 ms, or for a quarter of a call's timeout, asks for one that holds anywhere, so a router that rewrites addresses still works.
So the outsider still succeeds if the real hellos go unanswered for that long. It also does against a caller that dials an alias, or whose kernel does not tell a packet's destination.

Such a router and such an outsider send the same packets. To shut out the one is to shut out the other, unless the caller is told which it has.

Three more ways were thought through, and not built. A challenge proves nothing, since this outsider sees what goes to the forged address, and the welcome is one already.
A cap on what an untied session is sent, by what it has sent, would fail every response through a relay that is much longer than its request.
To tie the welcomes of an alias too would make each new session through a relay wait 100 ms, and leave the outsider that has such a lead.

An independent review pointed out that the proof assumes NAT, and the proof now says so. Its cure is a setting that forbids NAT. As the default, that would refuse every caller behind NAT, against P131, P132 and P224, and every pod whose node masquerades.
Nothing that an endpoint can see stands in for the setting: a first translated packet is just what the outsider sends, and a NAT may appear at any time. So it was not built.

## Test

What is left is an expected failure in `crates/proto/src/tests/sessions.rs`: `an_outsider_that_is_far_ahead_of_every_packet_has_only_welcomes_sent_to_the_address_that_it_forged`.
The mended cases are beside it: `an_outsider_that_outruns_the_first_frame_too_has_no_response_sent_to_the_address_that_it_forged`, and one whose outsider copies every packet.

    cargo test -p lanebreak-proto --lib an_outsider_that

## Cost

A change in wire version 2. A caller that dials an alias checks two MACs for a new session. One whose source address is rewritten, which the guide does not support, waits for each new session:
100 to 300 ms, or a little over a quarter of a shorter timeout.

## Review

An independent review opened this entry again, with the test of what is left, and found that [the fix failed calls with short timeouts](../fixed/bug-a-rewritten-address-failed-calls-with-short-timeouts.md).
It checked the changed test, which used to copy the third packet sent and now waits for the first frame. Its limit is the same, and it fails if no welcome is tied.

A second review suspected that [a forged welcome could untie the next](../fixed/bug-a-forged-welcome-untied-the-next.md). It could, and that is mended.
