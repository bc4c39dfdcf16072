# A hedged call runs twice on a server with two addresses, if one is silent

Found as: an independent review, doors-3 and loads-2

## How it showed

If a call's peer and backup are two addresses of one server, and one address falls silent or the server is paused or restarts, the call could run there twice.

## Cause

The caller cannot tell whether the first request arrived. P35 asks that it send the second, and P36 that it not.

## What was tried

[The first fix](bug-a-hedged-call-ran-twice-on-a-server-with-two-addresses.md) never sent it. A cut then failed every call of 0.7 s, which had all succeeded before. A method with a backup is idempotent, so the second run is the lesser harm.
Only the server could keep both, by an id in each leg and by sending one answer in two sessions. That was not built.
Nor was sending the first leg's own packets to the second address. A server answers a session only from the address of its hello, so that an outsider's copy cannot move it.
`lbgrpc` has such ids, but a server forgets them as it restarts.

A pause can be told from a cut, since it silences both addresses. In a trial, the second leg waited for two welcomes at its address, 25 ms apart.
Of 59 pauses on the virtual network none then ran the call twice, for 57. But a cut cost 50 ms, for 25, and 775 ms if the second address had no session yet, so calls with short timeouts failed. It was not kept.

## Fix

The choice is reversed: a call that fails is the lesser harm, since its error is true. A leg no longer leaves for the other leg's server, whatever is silent.


A restart needed a second rule, because a successor has another `incarnation`. A leg does not leave for a server that began after the other leg left, by the age that its WELCOME states.
Only such a server can be the successor of one that ran the other leg. Remembering each address's earlier incarnations was the rival: it misses a caller that never used the second address, and a host that restarted twice.

**A wrong guess:** that a WELCOME's 32-bit clock was enough for the age. Two of the swarm's 2,000 seeds with wrapping clocks failed at once: an old backup seemed new, and a call that it should have saved ended *unknown*.
A spare bit of `succession` now says that the clock has wrapped. Older callers ignore it.

**A second wrong guess:** that nothing else could make a backup seem new. In seed 55000000052 the backup began 200 us before the call, and its WELCOME lay in a queue for longer than that.
Bounding the start from below, by when the HELLO left, would save that call, but would run one twice if a HELLO were delayed across a restart. Asking again until the bounds agree fails on clocks that drift.
So the safe bound stays, and the case is an expected failure.

**A third:** that such a leg could simply end. A backup that restarts during a call then no longer saved it from a peer that was alive but stuck, which a test of services showed.
The leg now waits, and leaves once the other leg's server has answered after the new one began. So the fix removes no lines.

### In `lbgrpc`

Its server knows both legs by an id, and forgot that in a restart. A second leg now names the process that it is for. Any other refuses it, and states its name and age, and the client goes on only with one that is older than the call.
Stating the call's age in the leg would have saved that round trip. But a leg can wait seconds for its server, and the server cannot tell.

That cure was half of one. An independent review cut the first address off, let the second leg run, and restarted the server: the late *first* leg then ran on the successor. Under random faults, 15 of 13,130 calls ran twice.
So a first leg names its server too, from a table of the last one found at each peer. Once the second leg has left, the first goes on only with a server that was up by then.
Cancelling a first leg whose peer is silent would need no table, but would lose the answer of a peer that had only paused. Checking only at young servers would need a bound on a leg's wait.

## Test

    cargo test -p lanebreak-proto --lib returns::
    cargo test -p lanebreak-grpc --test unary a_successor

The last two tests failed before, and so did `first_address_cannot_answer`, `does_not_repeat_what_its_predecessor_ran` and `never_met_it_there`.

## Cost

A server's other address [no longer saves a call](../open/bug-a-servers-other-address-does-not-save-a-hedged-call.md), nor does a backup that restarts after the first leg has left for a dead peer.
In `lbgrpc`, a second leg takes one more round trip. So do the first legs that a client sends before it has heard from a new server. Each such refusal counts as a stream.
