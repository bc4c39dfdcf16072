# Wire version 4: bundles, channels and stated waits

**The problem.** Five pieces of work each need something of the wire: cheaper calls, overload, pages, large fleets, and TCP with certificates. Each change of the wire costs users a move to other ports, so it should change once.
This entry agrees all of it. [The new lane](the-new-lane.md) has the code's seams, and says which parts are built.

While both lanes existed, all of this was feature bit 16 of version 3. The version is now 4, and [the protocol](../../docs/protocol.md) has what was built, which differs from this plan in its salts, its watermarks and its pages.

## What stays

The two ports, the HELLO, the packet's header, the cipher and nonce rules (K), address validation (V), terms (T), paths (P), the duplicate table and outcomes (O), and the whole bulk lane (G, B, A).

## A bundle is a run of call numbers

Calls keep their own numbers. A **bundle** is up to 32 calls with consecutive numbers, which leave together for one peer. A frame names a bundle by its `first` number, and some of its calls by a `mask`.

| Option | Verdict |
|---|---|
| One number for a bundle, as in the prototype | A call that leaves its bundle needs a second kind of name, in frames, in the duplicate table and in the bulk lane's keys |
| **A run of numbers** | Recording a bundle is one insertion in today's table. The watermark, floors, ACKs and the bulk lane's keys are unchanged. Once does not depend on where a caller says that a bundle ends |
| One envelope call for each peer, on today's wire | Measured: 0.76 of TCP's saturated rate, where bundles gave 1.80. A slow call holds up the rest |

A bundle's calls have one priority, one deadline to within 1/128 of their time, and are all declared idempotent or none is. The server is told the earliest deadline, and the caller waits until the latest.

A **block** is the bytes of some of a bundle's calls: all of their requests, or the answers that were ready together. It is cut into pieces at packets' ends, so a send has no padding.
**A block never changes, and a call is in one block of answers at most.** So pieces of different tries can be mixed.
`first` names the block of requests, and a try's `mask` says which of them to run, which leaves out those that have been cancelled. `first` and `mask` name a block of answers.

The prototype kept blocks sealed, and sent the same packets again. That cannot follow a smaller MTU or another path, the replay window drops it, and its stamp times nothing. Blocks are kept plain, which costs the same one copy.

## Frames

```text
frame       type:1 size:2 first:8 mask:4 ...

From the caller
 1 REQUESTS   stamp:4 above_floor:4 time_left:4 start_by:8 round_trip:4 flags:1 piece
 2 PROBE      stamp:4
 3 CANCEL     stamp:4
 4 ACK        end:8                  the calls from first up to end have ended, and so have those in mask
 5 FETCH      stamp:4 gap            asks for the blocks that answer mask; gap applies to one with exactly that mask
 6 INHERIT    channel:8 check:8      asks for a lost channel's watermark
 7 GRANT      as 23                  credit for a page
From the server
16 ANSWERS    echo piece
17 STATUS     echo gap working:4 answered:4
18 WATERMARK  channel:8 watermark:8  all ones for none
19 CLOSED  20 DRAINING  21 RELAY     as in version 3
22 PUSH_WINDOW pushes:4              how many long requests the channel may have announced
23 GRANT      stamp:4 from:4 bytes:4 priority:1 hold:4
24 LEASE      limit:8 until:8        credit for pushes that have yet to be made

piece       length:2 offset:2 data
gap         from:2 to:2
echo        stamp:4 waited:4 queued:4 served:4 held:4 clock:8

request     flags:1 length:2 [method:8] [long] [credit:4] body
answer      kind:1 length:2 [long] body
long        total:4 chunk_bytes:2
```

- A request's flags say which optional fields follow: 1 method, 4 long, 8 credit. Flag 2 is *one-way*, and flag 16 *urgent*. A request with no method has that of the one before.
- An answer's kind is 0 for a response, 1 for a handler's error and 2 for a verdict, whose body is `code:1 retry_after:4`. With 128 added, `long` follows. So a verdict is saved and repeated as any answer is.
- One STATUS replaces MISSING, WORKING and ANSWERED. Its `gap` is what the server lacks of the requests. A call of its `mask` that is in neither `working` nor `answered`, with no gap, is *forgotten*. One that is in both has run, and its answer is gone: a block cannot be rewritten to say so.
- CLOSED names one above the highest number that its channel has *accepted*, and its `mask` has the session's opened channels. The watermark would not do, since declared calls raise none. [Endings](endings-of-the-new-lane.md) has the rule.
- Invitations go. A long request is the only call of its bundle, and a long response's head is the only answer of its block. [Long messages](long-messages-on-the-new-lane.md) has the reasons, and those for `round_trip` and PUSH_WINDOW.
- REQUESTS' flag 1 says that it is a copy, and flag 2 that its calls are declared idempotent.

A call of 100 B costs 55 bytes of framing alone, where it cost 44, and 3 or 11 in a bundle.

### Clocks have 64 bits

Every echo has the server's whole clock, and so has the WELCOME. That deletes the CLOCK frame and its period, the limits of 20 and 30 minutes, and `has_wrapped`. It also gives a server's exact age, which hedges and names need.
With channels it is necessary: other channels keep a session alive, so an idle one could meet a wrapped `start_by`.

## A session has channels

Each shard of a caller needs its own numbers, or shards would share a lock. In version 3 each had its own session, so handshakes and quiet pairs multiplied with cores.

| Option | Verdict |
|---|---|
| A session for each shard | Measured on two cores: 32,670 sessions for 19,200 peers, and 0.28 hellos a call |
| Shards by peer | A step takes many locks |
| One session, with atomic counters | Floors and loss counts still need a space for each shard, which is a channel with more contention |
| **Channels derived from one session** | A shard opens one with no round trip. Any shard's answer proves the session for all |

A **channel** is what version 3 called a session, less the handshake. A session has up to 16. Eight are for calls, so a caller with more shards has a session for each eight.

```text
route  = ((dealt + index) mod 16) << 4 | index       index: the caller's shard; dealt: the top four bits of the session's route
name   = the session's name, with that route
secret = Expand(the session's secret, "channel" + route, 32)
```

Every key, tag and check of version 3 follows from that secret as before, so the bulk lane needs no change, and the kernel sorts packets by the same byte. The server deals `dealt`, so it spreads sessions over its shards, and one busy pair still uses several.

Two rules keep Once. **A caller opens each channel once**, and takes a new session if it has dropped one. **A server keeps a channel until it has forgotten the whole session**, so it never makes one twice. It makes one only for an authentic packet.
So an idle channel is not dropped but shrinks to its counters, which P116 needs.
A token (V2) is for the session, so the WELCOME's validates every channel.

### Watermarks

One HELLO now stands for many channels, so the WELCOME no longer has a watermark. Its `succession:8 clock:4` become `clock:8 tenure_ms:4`, and the tenure saturates. After a restart each shard asks by INHERIT, with the *session's* check, since its channel may never have arrived. That costs a moved call one more round trip, so [the watermark later went back into the WELCOME](what-the-old-tests-found.md#the-watermark-is-back-in-the-welcome), and both frames went.

Each serving shard has a file for its channels. One more file has, for each session, a bit for each channel that was opened, stored after the channel's own slot and before it runs a call. So a successor can tell a channel that never arrived, whose watermark is 0, from one whose file is missing.

## Overload

An echo has three times for this, and `served` for a call's timing. `waited` is in the server's socket, `queued` is from the read until the handler started, and `held` is from the read until the echo left. In a STATUS, `queued` is that of the latest call to start, if the call has waited so long.
Those are the inputs of the caller's gates. Explicit credit, the rival, would be a further frame, and readers skip frames that they do not know. The crowded bit goes, and PUSH_WINDOW takes its place.

## Pages

This was the sketch. [What was built](pages.md) has no channels or packet kinds of its own, and no leases.

A page is a message of up to about 4 MB whose chunks travel in a channel, in a packet kind of their own. Indexes 8 to 15 are for pages, so no step queues behind one, and they need no further session or port.
A pull's `credit` is its first grant. GRANT gives more, many to a packet, and names a range, so it also repairs. LEASE lets pushes leave unasked. Its limit counts all bytes so far and its time is on the server's clock, so a lost or late one does no harm. All three come from the bulk lane's scheduler.

```text
page packet   the session header, with kind 0x0b from a caller or 0x0c from a server, then
chunk         number:8 offset:4 size:2 data      as many as fit
```

A caller makes a call on a page channel if its request is a page, or if it gives credit for one. A page that answers any other call travels in that call's own channel. `long` with a `chunk_bytes` of 0 means a page, and its `leased:4` follows.
These layouts have not met code yet, and may change until the version is raised. P137 says that long calls fail when the second port is closed. Pages will not, so that promise needs a checked change.

## Fleet

- **Declared calls** leave at once on a known session, and raise no watermark. After a restart they are sent again, and a failure is then *unknown*.
- **Other calls** always need a session that was proven in the past 750 ms. The exception for a congested caller goes, and `is_kept` with it.
- **A second leg** was to have a field `twin` that named the first. [That was dropped](hedging-above-the-core.md). Its model, which held, is `crates/proto/tests/model/twins.rs` at 9f1bc41e.
- **Flows.** Shards share the endpoint's ports, and pages use the express port. A pair that moves no shard has one flow for both directions, which makes 153,600 a host.

The rival for quiet peers was a fence on the kernel's clock. It took a call from 3.86 packets to 2.26 with no declaration and no file, and held in a model of 6.8 million states.
It was not chosen, since it weakens P28: of 617 calls to an address that had moved to another namespace, 273 ended *unknown*, against 2.

## TCP and certificates

Neither changes a packet. Over TCP each packet follows its length in two bytes, on one connection for short calls and one for the rest. A channel's numbers lie above the carrier, so a change of carrier repeats no call.
TLS exports a key for a pair of processes, and the HELLO names that by its `key_id` like any other. The server chooses the id inside TLS, since random ones would collide with odds of 4% among 19,200 callers.
A restarted server has lost those keys, so a REJECT of such a key starts TLS again at once. A connection's first byte says which of the three it is, and its TCP handshake stands in for address validation.
Certificates are built, as [their entry](certificates.md) tells. Calls over TCP are not.

A handshake should also draw its nonce and its session's name from the kernel, and not from the endpoint's seed. Then [a restored snapshot](../bugs/fixed/bug-two-restored-snapshots-repeat-nonces.md) repeats nonces only in the sessions that were open.
Curing those too takes a change of the wire: a cipher that tolerates repeats, or a nonce from the processor in each packet. [Both have been measured](nonces-after-a-snapshot.md).

## What a review changed

An independent review of the first draft found these, each of which would have broken a promise or forced a second change:

- `twin` had no proof, so any member could have named another's call and taken its response. A second leg could reach the first one's shard only one time in 16.
- Nothing could say "it ran, and its answer is gone" once a block had been sent.
- CLOSED would have used the watermark, and so told a declared call that had run that it had not.
- LEASE was an increment with a relative time, so a loss put the two ends out of step.
- A channel's bit was stored before its slot. A crash between the two gave *unknown* for a call that was never accepted.

## Meeting version 3

Each end answers the other's HELLO by a REJECT with its own version. These are single runs of `ping`, `cp` both ways and `doctor`, between bcfcbf23's command and this one, on a busy machine.

| Caller | Server | Error | After |
|---|---|---|---|
| 4 | 3 | *not executed*, with both versions | 0.29 to 0.34 s |
| 3 | 4 | the same | 1.85 to 1.92 s |

A caller of version 3 believes only a REJECT of its key early. A server could end its calls in 250 ms by claiming version 3 and a wrong key, but that would send its operator after the wrong fault.

No peer of version 3 reaches a transfer server any more. So the forms of its messages that were kept for such peers went too, with the claims of bcfcbf23. What it stored on disk is read as before.
