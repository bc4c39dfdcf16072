# Naming the server

## The problem

A review found that nothing authenticated named the server: not the hello, and not the session's secret. Every member holds the same key. So somebody on
the path, with no key, could forward the packets for A to B, or back to the caller, and the call returned `Ok` from there. This is the Selfie attack on
group keys. A test with three endpoints showed it for a first hello, and for a live session too, since dropping packets forces a new handshake.

The `stranger` fuzzer had come close. It held back every copy of a first hello by a millisecond, on the reasoning that one which outruns the real hello only
denies service. That is so for a copy from another *source*. It is not so for a copy to another *destination*, and one exemption covered both.

## The options

None costs anything after the handshake, so the choice was by reasoning and not by measurement.

| | For | Against |
|---|---|---|
| The caller checks the source address of the welcome | no change to the wire | whoever rewrites one address can rewrite the other |
| The welcome names the server, and the caller compares | the error is authentic, and could name the impostor | the wrong server opens a session for each redirected hello; a server with aliases has to be told which one to name |
| A name for each server, as in TLS | survives relays with no alias | every caller needs a name beside each address, and the API has only addresses. With no certificates it proves no more than an address does |
| **The hello names the address that was dialled, and the server compares** | the wrong server keeps nothing; no setting where packets arrive as they were sent | a relayed server has to be told its aliases |

The last was built (8c6306f). The port counts, since a host may run a server for each GPU. The address also goes into the secret. The hello's MAC is enough by itself,
but a later handshake that forgot the check would then still bind the session to what the caller meant.

The refusal, MISDIRECTED, is a hint like REJECT: it words the error at the deadline, and ends nothing. Signing it would not help. Any member will sign one for a
redirected copy, and an early end would let a stranger who can only *copy* packets fail calls. The price is that a missing alias takes 1.9 s to report.

A hello grew from 78 to 88 bytes, and with it a reset and a caller's shortest packet. Bytes between the last field of a hello or welcome and its trailer are now signed
and ignored, which is the room for an identity for each host.

## Wildcards

A server on `0.0.0.0` needs each hello's destination to compare with, and that cured a second defect. It used to answer from its primary address. A caller's kernel picks
the express thread by source, so with four threads the welcome mostly reached the wrong one. A session now keeps the address that its hello came to, and both lanes send from it.
A call *to* `0.0.0.0` is turned into one to loopback, as the kernel would do, so that `call(server.address(), ..)` still works.

A wildcard also took its rate and MTU from the default route, which on a GPU host is the management port (10e3198).

| | Why not |
|---|---|
| The fastest interface's rate | a rate is proof for refusing, and paces bulk. Too high a one does neither job, and says that it does |
| The rate that all interfaces share | eight NICs of one rate carry eight times that |
| The route to each peer | right for the MTU, but a route lookup for each new session in the lane, and there is still one rate for the endpoint |
| **The smallest MTU; a rate only if there is one interface** | chosen. A host with a bridge for containers has no rate unless it binds an address, and a tunnel of 1,280 bytes lowers the MTU for all. Both cost a little, where a wrong guess cost 97% or more of a 400 Gbit/s link |

## A surprise

The change broke `five_at_once_are_refused_early_too_although_each_waits_long_for_its_turn`: the last refusal came after 1.6 s, where it must come within one. I guessed that the
new secrets had only drawn other jitter. But 20 of 20 other draws failed too (1.47 to 1.61 s), so it was more likely the longer handshake, on a link of 2 Mbit/s. The fault was in admission. When every sender
seemed silent for a moment the plan was empty, an empty plan fits, and that wiped half a second of proof. With such a plan ignored, all 20 give 0.79 s (8f27ffe).

## What is left

Two servers with one key and one address can still stand in for each other. Whoever outruns a first hello from another source can still put itself on the path, and the fuzzer still
spares that one packet.
