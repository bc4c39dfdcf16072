# A session's first call ends "unknown" if its server closes just after the handshake

Found as: an independent review

## How it showed

A server welcomes a new caller, and closes before the first request arrives. The call ends *unknown*, which is true but could be "not executed". It is what remains of [a lost goodbye](bug-a-lost-goodbye-costs-the-next-call.md).
The gap is one round trip, or up to 750 ms if the caller connects ahead of its call.

## Cause

A goodbye goes only to a session that a frame has confirmed. Until then the hello may have been an outsider's replay, from any address.

## What was tried

A session that is confirmed, and has only been checked by a hello, now gets its goodbye. One that is not confirmed cannot: its address may be sent no more than its hello's 88 bytes (rule K7), and the welcome has taken 82.

**A longer hello was built, and mends it.** A hello is padded to 124 bytes, which pay for the welcome and for one CLOSED. One that a reset prompts stays at 88, and a session that it opens is checked again before a call.
That can cost a round trip after a restart that cut off a call. Such a goodbye is one packet, and if it is lost the call still ends unknown.
It was not kept, because any change of a hello's length draws every simulated run anew, and two fault tests then fail: `a_shrunk_relapse_sheds_no_more_than_it_once_did` (2,033 errors, against a limit of 1,566), and the swarm's seed 10020173235, where a call ends "not executed".
The first is chance. On 160 other seeds the shrunk `relapse` has 65 errors a seed with the padding and 76 without, give or take 7, and without it three of those eight sets of twenty break that test's limits too. The second is [a bug of its own](bug-a-lossy-caller-beside-a-neighbour-sheds-a-call.md), which that seed had only missed.
To pad only a first hello fails the same two tests, and costs a round trip after every restart.

Two cures that change no hello were tried on the test's network, and each makes it pass. One says goodbye to every session, confirmed or not. That breaks rule K7, since a replayed hello then earns its victim more bytes than it took.
In the other the server reads on for a round trip after it has closed, and refuses the call. But a real server does not know that round trip, and any replayed hello would make a close slow, so it was not built into the endpoint.
A goodbye in the 6 bytes that are left was not built. They hold neither a session's name nor a full tag, and a forged one would make "not executed" false.

A successor with [its predecessor's watermarks](../../decisions/sessions-that-last.md) now takes such a call over. For the rest, the longer hello was built again in 1562c3b1, where the test passes, and was taken out in the next commit.
It drew two simulated tests anew that pass only on their own seeds. In `saturate` a request then waited 200 ms on seed 4, as it waits 206 ms on seed 12 without it. The swarm's seed 963530 failed 41 of 60 draws with it, and 38 without.

## Test

It was an expected failure in `crates/proto/src/tests/restarts.rs`: `a_sessions_first_call_that_crosses_a_goodbye_is_not_executed`.

    cargo test -p lanebreak-proto --lib goodbye

## Cost

None.

## Review

An independent review tried the longer hello again, on those two tests. The shrunk `relapse` still has 2,033 errors. The swarm's seed now passes with it, since most of its bug is mended. So the padding can go in once the first has a margin.

## The longer hello, a third time

It was built once more, with every hello padded to 164 bytes, in the commit "Shake hands in every quiet session, obey no frame before validation, and try the longer hello". Nine simulated tests then failed, and three marks no longer showed.
Most of that is chance: with 1, 2 or 3 bytes of padding, 4, 5 and 6 of the same 14 tests fail. One is not. `waiting_pages_do_not_fail_calls_behind_a_very_slow_bottleneck` fails calls on none of 200 seeds without the padding, on about a fifth with 25 bytes, and on over half with 52.
That was not traced. The padding also buys one CLOSED only, which can be lost, and helps no caller of 44806875.

## Fix

The server reads on after its close, which was dismissed above because it does not know the round trip. It need not know: it waits for the first packet of each session that it has welcomed in the past 2 s, and answers that with the goodbye.
It gives up after 250 ms. The wire is unchanged, and any one packet may be lost.

The test now lets the server read for as long as `Express::lingers_until` asks, and also loses each packet in turn. `crates/lanebreak/tests/api/lifecycle.rs` has its twin on real sockets.

A close takes up to 250 ms longer if a caller died in its handshake, or a hello was replayed, in the past 2 s. A caller that is silent for those 250 ms has lost its goodbye, which looks like a crash.
