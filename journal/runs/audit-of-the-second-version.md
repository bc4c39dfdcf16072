# An audit of the second version

An auditor who wrote none of the library listed its promises, recorded what callers sent and got back while hosts failed under load, and
judged the record. The harness was written for this audit. It uses only the public API, shares nothing with the lab or its checkers, and is not in the repository.

**In 4.9 million calls no message had a wrong byte, no call ran twice on a host, none ended late, and no outcome was false.
"A load that fits gets no errors" was broken in three runs of ten, by 618 calls.** No run was repeated. The last three kept every rule, but they had new seeds,
so **they do not show the [findings](#findings) mended**.

## The harness

Six processes with default settings call and serve each other on loopback, for 36 s on 12 cores that other work shared. Three serve from Tokio and three from blocking handlers.
They call from Tokio and from threads: single calls, steps of up to 300, arrivals, quorums and cancelled calls. A quarter fail fast, a quarter are hedged,
and one in twenty has a timeout under 200 ms. The load is uneven and comes in bursts. Messages have 0 B to 64 MiB. Some handlers are slow or fail.
Three hosts push rival objects to one name each second, and pull it back. At the end one host asks for 50 responses of 32 MiB at once.

A call's id is its method's number, so even an empty request is identified. Both ends compare every byte, and a response's bytes depend on who answered.
Each start, execution and result is written to the kernel at once, and so outlives SIGKILL.

| Faults | |
|---|---|
| In every run | SIGKILL and restart after 10 ms to 3 s; SIGSTOP for 0.3 to 2.6 s; drain, close and restart; 12 busy loops |
| By a relay, at one host for 1.5 to 2.5 s each | 3% and 30% loss; a cut of either direction; duplicates up to 5 s late, across a restart; 5 ms of jitter; 30% held for up to 3 s; flipped bits and truncation; packets copied or misdirected to another host; path 0 cut |

The relay mirrors all 16 ports of each host, so source-port paths work through it.

| Code | Seeds through the relay | Seed without it | Calls | Broken |
|---|---|---|---|---|
| `98ffa6d` | 11, 13, 14 | 12 | 1,806,403 | needless errors: 2 with seed 11, 1 with seed 14 |
| `0b64ffe` | 21, 23 | 22 | 1,517,129 | needless errors: 615 with seed 23 |
| `006983a`, after the library's last fix | 31, 33 | 32 | 1,537,379 | nothing |

The last three runs had 14 kills, 12 pauses, 8 drains amid load, 4 busy spells, 22 faults of the relay and 3 floods.
The record was then doctored in 21 ways, one for each rule, and each was caught.

## The promises

The counts are of the last three runs. The verdicts are of all ten.

| Promise | Judged | Verdict |
|---|---|---|
| **Whole**: requests and responses are byte-exact | 1,471,953 and 1,405,488 | kept |
| **Ends**: within 2 s, or 250 ms of a paused caller's waking | 1,520,169 | kept; the longest with no pause took 1.91 s |
| A call has no result only if its caller was killed before that limit | 17,210 | kept |
| A shorter timeout is kept, to within 100 ms | 76,009 | kept |
| **Once**: a call runs at most once, across restarts too | 1,095,619 | kept |
| *Not executed* is true to the end of the run | 27,523 | kept |
| *Executed* means that the handler ran, and a response that its author did | 14,341 and 1,405,488 | kept |
| **Fast** | | **not checked** |
| **Moves**: no long message waits 500 ms between new chunks, unless a fault is at its ends | 2,587 waits of over 50 ms | kept; 122 ms at most in the floods |
| A load that fits gets no errors: short calls, and longer ones | 1,033,041 and 11,899 | **broken** in earlier runs: findings 1 and 2 |
| A restart costs no call that begins a second later, and a suspect is served again by then | within the row above | kept |
| [Failover](../../docs/failover.md): a hedged call runs at most once on each host | 376,334 | kept |
| Its *not executed* is true of both hosts | 3,492 | kept |
| A healthy backup saves a call whose peer is dead, draining or deaf | 23,082 | kept |
| A quorum has exactly *n* responses, or too many failures to have them | 20,476 | kept |
| [Security](../../docs/security.md): a call runs only where it was addressed, and replayed or altered packets run nothing | 1,471,953 | kept |
| [Transfers](../../docs/transfers.md): an object is whole, and no push replaces what a later one wrote | 278 pulls | kept; see finding 3 |
| [Deploying](../../docs/deploying.md): a drain ends in about 2 s, and no process crashes | 26 exits | kept; 1.2 s at most |

An error is needless unless a fault at the call's own two hosts overlaps it, or ended under a second before it began. Duplicates, copies and busy cores excuse nothing.
Light loss, corruption, jitter, a cut path and a pause of 0.3 s excuse only calls over 1 MiB, and the flood only those over 8 KiB at its receiver. No TCP ran beside it,
so that the load fitted is a judgement, and not a measurement.

## Findings

1. **A caller went on shedding calls to healthy peers for 1.2 s after its link had healed** (`0b64ffe`, seed 23). For 1.5 s, 30% of the busiest caller's packets were held for up to 3 s.
   Its calls, some 9,000 a second, queued until a step expired, which counts as proof of overload. From then on most were shed, in the end after waits of only 120 ms. That lasted until 1.2 s after the relay had stopped holding new packets.
   Of those shed, 615 began over a second after it, and went to four healthy peers. All were truly *not executed*, and had over 1.6 s left. Within 0.4 s of the last the median was 9 ms or less, so waiting would probably have saved them.
   Held packets were still arriving, and a fifth peer was losing 30% of its own. The likely cause, not proved, is that the endpoint's one window stayed small for those two reasons. No later commit addresses this.
2. **Three messages of 52 to 67 MB were refused at 1.86 s, with little else to carry** (`98ffa6d`). One, with seed 14, met the busy loops. The relay's thread for its receiver was then idle for about half of the time, and
   got 4,000 to 11,000 packets each half second, where on free cores it carries 70,000 or more. So the pace seems to have fallen because threads were late. The two with seed 11 met copied packets or jitter
   on a machine with a load of 80, before the relay was gauged: the relay may have been the limit. The six runs on later code, on a calmer machine, had no such refusal.
3. **A misdirected hello can give a transfer the wrong error** (`006983a`, seed 31; no rule judges this). A pusher's packets were misdirected, and then its server went deaf. The push ended with "the peer does not know itself by this address"
   in place of `Silent`, so the guide's loop would not have resumed it. The security guide allows a wrong reason for a call.

## Not checked

- Promise 4 and every figure of speed; how much of an overload finishes; early refusals at a stated rate. Through the relay 7 to 17 of a flood's 50 finished, and without it all.
- A message's wait for its first chunk or after its last, stalls of short messages, and any stall in the runs without the relay.
- When a peer becomes suspect, the budget and delay of hedges, and that a step is shed whole. A quorum's cancelled calls are judged only for Whole, Once and where they ran.
- Messages over 64 MiB, one-way messages, lent buffers, names, IPv6, other kinds of handler, and any setting but the defaults.
- Secrecy on the wire, key rotation, forged packets, hostile members and the bounds on memory.
- A transfer's time limits and needless errors, what resuming sends, and loss of power.
- Python, gRPC, the cache, the commands, and separate machines.

## After the last fix

[The shedding had a cause](../decisions/one-lossy-peer.md), and the audit was repeated on 64c233d, on a machine that was running the tests as well. Seed 23 and five new seeds made 1,575,309 calls through
26 kills, 21 pauses, 14 drains and 55 faults of the relay, and **broke no rule**. Seed 23 fits the fix but does not prove it: its caller began under a third as many calls after the fault as before.
Its median was still 237 ms a second after its link had healed, and 1 ms half a second later.
