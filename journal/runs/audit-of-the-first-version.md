# The audit of the first version

An independent audit listed what the documents promise, recorded what clients sent and got back while hosts failed under load, and
judged the record. It did not read the implementation, and uses neither the lab nor its checkers.
[Earlier audits](earlier-audits.md) built most of the harness.

Both lanes have been rebuilt since, and [audited again](audit-of-the-second-version.md). [The promises](../../docs/promises.md) says what holds now. Rule numbers here are the first version's.

**In 1.1 million calls no message had a wrong byte, no call ran twice, no call ended late, and no outcome was false.** The run kept every rule.
Separate trials, some of them older, found limits, and one promise was narrowed rather than kept. See the [findings](#findings).

    lab/blackbox/run.py --seconds 40 --seed 137       # eleven layers and eight scenes, 14 minutes; exits 1 if a rule is broken
    lab/blackbox/run.py tuned                         # one layer
    lab/blackbox/check.py runs/audit/tuned-1          # judge a record again
    lab/blackbox/plant                                # show that the rules about floods catch planted bugs
    cargo run --release -p lanebreak-blackbox --example late_cancels    # or successors

## What was recorded

Real processes call each other through a relay. Messages have 0 B to 40 MB, and come as calls, steps, one-way messages and transfers.
Some are cancelled or have short timeouts, and some handlers are slow, fail, panic or hang. Every few seconds each host is killed, stopped,
drained or cut off, for 10 ms to 2.6 s. Its packets are lost, duplicated, reordered, held, replayed, corrupted and truncated.

| Layer | Hosts |
|---|---|
| `rust`, `python`, `grpc`, `cache` | Default settings. gRPC is grpcio through both proxies |
| `paths` | `rust`, with the first path of every other host cut from the start, which excuses no error |
| `tuned` | Several threads a lane, mixed MTUs, deferred handlers and lent buffers. A stranger copies hellos and forges resets |
| `overload`, `tuned-overload` | Floods of 40 calls of 32 MB at one host, with no faults |
| `stated-overload` | The same, at a host that states a link rate of 2 Gbit/s |
| `tuned-surge` | `tuned`, with those floods amid its calls and faults |
| `tuned-rolling` | `tuned`, with no fault but that hosts drain, close and are replaced |
| `tuned-named` | `tuned`, calling by thousands of names. With it go [scenes](../../lab/audit/relayed/src/scenes) without load, most with a slow name server |

[`lab/blackbox/rules`](../../lab/audit/relayed/rules) judges the record, which is then doctored to show that each rule can fail. A missed time limit that the
kernel's count of waiting for a core covers is reported apart.

It was run once on the library of `4830598`, with the seed that [earlier versions had failed](earlier-audits.md#the-audit-at-ec65eee), on 32 nearly idle cores. It exited 0.
There were 1,101,752 calls and transfers, 54 kills, 45 pauses, 57 drains and 73 cuts of one way or both. No miss was put down to the scheduler.

After the last fix, which touched only the lab's switch, the same command was run once more on the code of `0cdf825`, and again kept every rule, with no miss put down to the scheduler.
It had 1,106,431 calls and transfers, 53 kills, 45 pauses, 58 drains and 73 cuts, and its 26 floods finished 56 to 77% of what fitted.
The separate trials were not repeated, and everything below is of `4830598`, unless it names another commit.

## What is promised

That run kept all that it checked. Where a finding is named, a promise has limits.

| Promise | Rule | Judged |
|---|---|---|
| **[The five](../../README.md#five-promises)** | | |
| A message arrives whole and byte-exact, or not at all | `whole_requests`, `whole_responses` | 997,305 and 931,336 |
| It may have 0 B to 256 MiB, and a larger one is refused | `edges.py` | both ends |
| Every call ends within 2 s (for gRPC, see below) | `calls_end` | 1,086,686 |
| A call runs at most once, and where it was sent | `at_most_once`, `runs_where_sent` | 1,091,749 and 988,580 |
| *Not executed* is certain, now and for ever | `not_executed_is_true` | 78,517 |
| *Executed*, or a response, means that the handler ran | `executed_is_true` | 981,075 |
| Short calls' P99 stays under 10 times in an incast | | **not checked** |
| No message waits 500 ms for its next byte | `messages_move` | 10,162 waits of over 40 ms |
| In a flood, nor for its first, nor from its last until it is refused | `messages_start`, `messages_move_to_the_end` | 1,040 |
| A load that fits gets no errors, nor do short calls in an overload | `no_needless_errors` | 792,838; finding 3 |
| An overload finishes 85% of [what fits](#what-fits) | `most_of_what_fits_finishes` | not by that run, which asked for half; finding 2 |
| The rest are *not executed* | `overload_is_refused` | 26 floods |
| What cannot fit at a stated rate is refused within 250 ms | `excess_is_refused_at_once`, `some_rates_are_stated` | not by that run |
| Every refusal in a flood reaches the caller before its 1.9 s timer | `refusals_beat_the_timer` | not by that run, which asked for a second; findings 2 and 4 |
| **The library** | | |
| A step gives each call its own result, and a panic spoils no other call | the rules above | |
| A shorter timeout is kept, here to within 50 ms | `timeouts_are_kept` | 58,469 |
| Cancellation and the deadline reach the handler | `handlers_are_stopped` | 860 |
| A call that is cancelled as it is answered still ends in time, and truthfully | [`late_cancels`](#late-cancellations) | 10,277 |
| A restart costs no call that begins a second later | `no_needless_errors` | every restart, for calls begun once the server is back |
| A drain finishes what it has begun to serve, takes nothing new, and exits 0 in about 2 s | `drains_take_nothing_new`, `drains_end` | 21,652 calls, 55 drains |
| After a close, calls wait for a successor or end *not executed* | `closes_are_announced`, `successors_take_over`; [`successors`](../../lab/audit/relayed/examples/successors.rs) | 12,971 and 11,722; 300 restarts, with 64 calls waiting for each |
| No process crashes | `processes_survive_and_drain` | all |
| A delivered message may be kept, and a lent buffer is left alone once given up | `memory_stays_put`, `buffers_are_let_go` | 19,848 and 17,023 |
| A failed call's lent buffer is dropped | `lent_buffers_are_dropped` | 2,016 |
| IPv6 and names work | `probes.py`; the rules above | no load; 205,857 calls and transfers by name |
| A lookup counts against the 2 s, for a transfer too. A timeout, a cancellation or a close ends its call, which never runs | scenes | 700 names at once; finding 5 |
| A drain outlasts the loss of its last answer, and `stats` is a millisecond old at most | scenes | 40 drains, 300 looks |
| **[Keys](../../docs/security.md)** | | |
| Rotation loses no call | `no_needless_errors` | 5 rotations |
| Payloads do not show on the wire | `payloads_are_sealed` | 5 runs |
| Replayed or altered packets, copied hellos and forged resets run nothing and end no call | the rules above | millions of packets |
| A wrong key or an unknown method is refused, and named | `edges.py` | no load |
| **[Transfers](../../docs/transfers.md)** | | |
| The destination has the old object or all of the new | `objects_are_whole` | 5,284, with the cache's loads |
| A transfer rides out a quick restart after a good link, and load is never an error | `restarts_are_ridden_out`, `no_needless_errors` | 14 transfers, and [24 more](#silent-peers); `tuned-surge`; finding 1 |
| It fails within 2 s of its peer's silence | `silence_is_noticed` | 20; [120 more](#silent-peers) |
| It fails after about 30 s if nothing gets through, but waits for a final sync | [stores that hang](#silent-peers) | 7, with no load |
| No name leaves the folder, a read-only one takes no push, and of two pushes the later wins | `edges.py`, `probes.py` | no load |
| **[Python](../../docs/python.md)** | | |
| The five, and its buffers | the rules above | 51,216 calls and transfers |
| A wait leaves the GIL free, and Ctrl-C ends it. Cancelling a task cancels its handler. A queued request goes when its caller gives up | `probes.py` | no load |
| A forked child gets `ForkError`, and a buffer that is not contiguous is refused | `edges.py` | no load |
| **[gRPC](../../docs/grpc.md)** | | |
| A handler runs at most once, messages are whole and in order, and `UNAVAILABLE` is safe to retry | the rules above | 9,146 calls |
| A pause of under 0.9 s is ridden out | `no_needless_errors` | 27 calls, in pauses of 0.1 and 0.6 s; [quiet calls](#quiet-grpc-calls) |
| A call ends within 2 s of its server's being cut off | `silence_is_noticed` | 86 |
| A handler is dropped within 2 s of a cut, even a one-way one | [quiet calls](#quiet-grpc-calls) | 800 at `ec65eee`, with no other load |
| A stream cut short never looks complete, and ends within 2 s of its client's death | `grpc_edges.py` | four endings |
| **[The cache](../../docs/cache.md)** | | |
| A hit is a whole value that was stored under that key, and a dead server means misses within 2 s | `objects_are_whole`, `calls_end` | 4,083 loads and stores |
| A value that fits is a hit for as long as its server lives | `no_needless_misses` | 804 |
| `--memory` bounds the values, the least recently used go first, and a lookup is a use | `probes.py` | no load |

### What fits

Before and after each flood, the relay [gauges](../../lab/audit/relayed/src/gauge.rs) how many full packets a second it can carry to one host, with plain UDP.
What fits is the whole calls that the mean of those two rates carries in 1.9 s, or that a stated rate does if that is fewer. Headers count.
Run these layers on idle cores: the gauge cannot know how busy the machine was in between, and these rules excuse nothing.

## Findings

1. **After a bad link, a transfer may not ride out a quick restart.** With the server back in 1.4 s, 9 transfers of 24 [failed](#silent-peers), truthfully. The audit of `ec65eee` saw this coming.
   **The wording was then changed, and the library was not**: [the promise](../../docs/transfers.md#what-holds) of 1.5 s now holds only "if the link was good until it went".

2. **A receiver whose cores come and go can finish under half of what fits, or refuse late.** On idle cores the 26 floods finished 53 to 74%, typically 67%, of what the relay could
   have carried in 1.9 s at its mean rate. [The protocol](../../docs/protocol.md#a-admission) expects 70% on a steady link of unknown rate. No survivor expired, and the latest of 664 refusals came at 0.84 s.
   The trial beside busy loops was not repeated. In it `tuned-overload` shared 16 cores with 24 loops, which started and stopped together every 0.3 to 1.5 s.
   At `b0dd9d1` it kept every rule. **That does not show it mended.** The change that came with it
   [did not lower the rate of such misses](../decisions/room-to-slow-down.md#a-receiver-whose-cores-come-and-go) in its author's trials, and at `bc48525` the same trial broke two rules, though every outcome was true.
   One flood of 13 finished 43% of what fitted, and one refusal of 425 came at 1.77 s. Both times the receiver was waiting for a core half of the time or more.

3. **A burst of short calls can get a long one refused needlessly**, against promise 5. This is of `bc48525`, and was not repeated. A server with a stated rate of 20 Mbit/s sent 2 MB to a caller with none, which pinged it back to back for a while.
   The refusals were truthful, and the runs without one show that the load fitted. With pings for 0.8 s it would have needed about 1.7 s, judging by the other rows. No layer has such a load. The machine was crowded.

   | The 2 MB are | The pings last | Runs with a refusal | The others were done by |
   |---|---|---|---|
   | one response | 0.3 to 0.55 s | 0 of 28 | 1.51 s |
   | one response | 0.65 s | 1 of 8 | 1.59 s |
   | one response | 0.8 s | 8 of 8 | |
   | two responses | 0.3 s | 0 of 16 | 1.35 s |
   | two responses | 0.45 s | 1 of 8 | 1.44 s |

4. **Amid faults, refusals can be late.** In `tuned-surge`, where no rule times them, 47 of 292 took over a second, and up to 1.81 s. Each of those met a bad link or an outage,
   and was truly *not executed*.
5. **Lookups that hang can starve a good name.** This is of `bc48525`, and was not repeated. Behind 700 of them, a call by a new name ended *not executed* at 1.9 s. Behind 100 it succeeded.

Apart from gRPC's, the longest call took 1.91 s, leaving out 4,440 whose caller was itself paused at the deadline: those ended within 28 ms of its waking. Away from outages no message waited over 80 ms for its next byte.
One-way messages apart, the 789 handlers that began after their call had ended all belonged to calls that ended *unknown*. All 110 patient calls of over 1 MB that met a bad link and no outage ended as planned.

### Silent peers

None of the 20 transfers that met a silence in the layers took over 1.71 s to notice it. A separate trial pushed and pulled 200 MB, in equal numbers, through a relay of its own.
It muted the server, and timed the failure from its last packet to get through. No failed push left an object. In further runs it replaced the server 1.4 s later.

| Before the server was muted | It stays silent | It is back in 1.4 s |
|---|---|---|
| a good link | 24 failed, after 1.66 to 1.70 s | all 24 finished, byte-exact |
| for 1.3 s, half of the packets were held for up to 3 s | 96 failed, after 0.39 to 1.70 s; 51 in under 1.5 s | 15 finished, and 9 failed |

Five transfers met a store that hung, in opening or part of the way through. Each failed as stalled after 32.3 s, where "about 30 s" is promised. Two pushes whose commit hung were still waiting after 39 s,
[as documented](../../docs/transfers.md). One then ended when it was cancelled, and the other 1.70 s after its server was muted.

### Quiet gRPC calls

**This is of `ec65eee`, and was not repeated.** No layer has calls that stay quiet, so separate trials each began 200 over 2.5 s, through both proxies and with no other load on them. Half were idle streams, and half waited for a slow handler.

| Fault | Calls | Clients | Handlers were dropped by |
|---|---|---|---|
| Either proxy is paused for 0.88 s | 1,200 | all succeeded | |
| The server cannot hear | 400 | all ended by 1.91 s | 1.91 s |
| The client cannot hear | 400 | all ended by 1.91 s | 1.91 s |

### Late cancellations

A cancellation that comes too late for a response of over 2 KB [gets only a notice](../../docs/protocol.md#r-recovery-and-overload), and the caller must fetch the response. The layers seldom do that, so
[`late_cancels`](../../lab/audit/relayed/examples/late_cancels.rs) makes 3,000 such calls on each of five links. It cancels most of them, 10,277 in all, within one and a half round trips. Every outcome was true.

| Loss and delay, each way | Cancelled, and got the response | *Not executed* | Interrupted | *Unknown* | Longest call |
|---|---|---|---|---|---|
| none, 2 ms | 1,515 | 4 | 261 | 0 | 0.01 s |
| 5%, 1 to 6 ms | 1,106 | 764 | 69 | 0 | 0.12 s |
| 10%, 20 to 25 ms | 1,661 | 195 | 18 | 0 | 0.68 s |
| 30%, 1 to 2 ms | 1,320 | 825 | 139 | 0 | 1.86 s |
| 5%, 1 to 2 ms, and no whole response gets through | 0 | 1,554 | 109 | 737 | 1.90 s |

## On separate machines

    lab/blackbox/merged.py FOLDER    # judge what `lanebreak merge` wrote

**This section is of `4f0d638`, an earlier library, and was not repeated.** Grants, admission and cancellation have changed since.
The audit judged a fault run of 51 hosts on 51 VMs: 2,242,647 calls, with power cuts, restarts, pauses, partitions and a stepped clock.
None was corrupt or hung, and every outcome agrees with its executions. The longest took 1.909 s. Each of the 24,314 errors overlaps a fault at or between its two hosts,
or the second after a restart. Another 23,036 calls had a caller that was down, and all 57 kills were planned. Those files are the lab's own account: the audit did not see the bytes, and they do not show stalls.

## Not checked

- Promise 4, and every other figure of speed or scale.
- A call that asks for more than its 2 s, and the corruption of traffic that has no key.
- The [slowdowns](../../docs/protocol.md#a-admission) that an overload's survivors tolerate: the relay's rate is not controlled. Nor is a refusal's hint of when to retry judged,
  or that a message of which a quarter has arrived is left to its last look.
- Whatever needs priority queues, ECN marks or a shared uplink, since the relay has none: among them the draining of a starved level ([G4](../../docs/protocol.md#g-grants)) and admission on a link that marks (A3).
  The reopening of grants (G7) is judged only by outcomes and stalls on links that delay. The audit cannot see whether it happened.
- Errors of calls over 1 MB on a bad link, or over 8 KiB during a surge: those are excused. So are most errors in an outage. Whether each error names its true cause was last read at `b0dd9d1`.
- Stalls of short messages, and outside the floods a message's wait for its first byte or after its last. The relay takes a resent packet for progress.
- Inline handlers, the endpoint's bounds on memory and its cost when idle, a second signal, and ends with different wire versions.
  The [far smaller gap](../decisions/saying-goodbye.md#a-hello-that-came-too-early) in which a starting server can still lose a session was not seen, nor provoked.
- The strength of the cipher, amplification, a stranger who relays a welcome, hostile members, the refusal to start with no key, and reloading keys on SIGHUP.
- Transfers: an object that changes, a slow disk at the calling end, their bounds, that resuming sends only what is missing, `lanebreak cp`, and loss of power.
- Python: asyncio handlers under load, tensors, `resume_for`, and exit with daemon threads.
- gRPC: tonic, metadata, a fixed port for `proxy in`, its death under load, back-pressure, and the limit on calls.
- The cache: which server has a key, its `patience`, its limits on keys, and LMCache itself.
- The doctor, metrics, spans, the lab, the simulator, and all but [a few changes](earlier-audits.md#the-changes-to-tests-since-0cdd403) to the project's own tests.
