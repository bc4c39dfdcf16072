# One timeout, one retry budget, one window

The window has [changed since](congestion-is-a-queue.md), and that entry has the later figures.

## The problem

After an outage of 0.4 s under a load that fitted, short calls never came back: a fifth to a half failed until the load stopped, at nine packets a call. A backlog made a queue of
200 ms. Samples were cut to 50 ms, and a session got five a second, so every session with an open call probed every 45 ms, and the probes alone filled the link. Some twenty rules tried to spare
probes, each within one session. **Sessions are many and each is nearly idle, so a session learns nothing in time, and a limit for each limits nothing.**

The caller was written again around three mechanisms for the whole endpoint, and a queue of whole steps. [The protocol](../../docs/protocol.md) has them as rules R2 to R7. Gone are the learned floors, probe rounds,
probe suppression, the window of each session, the server's pacing of MISSING, its timer for notices, its gap between copies, and the age of a head.

## Results

Simulated with plain hosts on three new seeds, unless said. The load is that of `relapse`: 120 hosts in 3 racks, and steps of 12 calls of 100 B. The bottleneck is an uplink of 0.15 Gbit/s with a *deep*
buffer of 4 MB or a *shallow* one of 30 KB, or each switch's limit on *packets*. "Back" is when five slots of 100 ms in a row have a P99 within twice the usual. Packets a call include the warming.
These runs came before the rule on overtaking, below, and before the new bulk lane. Four of them were repeated with that rule on a fourth seed, and came out alike.

| Case | Calls that fail | Back, s | The backlog needs, s | Packets a call |
|---|---|---|---|---|
| Outage of 0.4 s at 40% | none | 0.3 | 0.27 | 2.23 |
| `lanebreak lab relapse --warm`, one run, with that rule | none | 0.6 | 0.6 | 2.20 |
| At 70%, deep: outages of 10 ms, 0.1, 0.4 and 0.8 s | none | 0.09, 0.3, 0.9, 1.8 | 0.02, 0.23, 0.93, 1.87 | 2.13 to 2.19 |
| The same, shallow, at worst | none | 0.39, 0.3, 1.3, 2.1 | the same | 2.15 to 2.28 |
| Packets: 0.4 and 0.8 s | none; 6 of 525,000 on one seed | 1.0, 2.1 | 0.93, 1.87 | 2.3 to 2.4 |
| A start at the full rate, cold or warm | none | 0 to 0.5 | | 2.06 to 2.19 |
| Five times the load for 0.2 s, all three | none | 1.6 to 1.9 | 1.67 | 2.10 to 2.25 |
| A third of the hosts paused for 0.8 s, with one core each and 200 µs a packet | none | 1.2 to 1.9 | about 1.2 | 2.22 |

| Overload for 5 s | Capacity that went to whole steps | Failures that were "unknown" | Steps within a rack that failed, of 15,000 | Back, s |
|---|---|---|---|---|
| 2x, deep | all | none | 0 | 1.4 to 1.5 |
| 2x, shallow | 98% | 36 of 774,000 at most | 0 | 1.1 |
| 5x, deep | all | none | **19**, 0, 0 | 0.3 |
| 5x, shallow | 99% | 9 at most | 0 | 0.3 |

When 2,399 hosts call one at once and overflow its port, the last call of 2 KB ends at 44 ms, against 22 with endless buffers. Overflowing its socket with 100 B or four calls of 1 KB each, it is 22 against 20, and 79 against 89
(before: 73 and 165). With a dead rack among 2,400 hosts, of which 24 call, the other calls' P99 was 0.7 to 1.1 times what it had been, with and without 1% loss.

| P99, seed 1, before and after | Tuned | Plain |
|---|---|---|
| `steps` | 82.4, 82.6 µs | 3,526, 3,300 µs |
| `incast-loss` | 109, 109 µs | 2,274, 2,299 µs |
| `barrier` | 5,713, 5,715 µs | 71.5, 49.6 ms |
| `fleet-600`, on a slightly earlier version | 289, 291 µs | 107.8, 104.8 ms |

## What is missed

- **The slowest hosts still do not come back from a pause.** The table's row is from before simulated hosts had the library's partitions. Now 140 µs a packet comes back, and 170 and 200 µs do not: see the next section.
- **It is not smaller.** The express lane went from 3,860 lines to 4,249, and from 71 constants to 69. The old lane had no notion of a step, and no defence against overload. But the window is not one published algorithm either.
- **A calm load costs 2.14 packets a call**, where 2.10 was the aim. The warming is 0.08 of that, and greeting again most of the rest.
- **At 70% of a limit on packets the tail is unsteady.** In stretches without any fault, P99 was 2.7 ms on one seed and 24 to 74 ms on the others, which also flatters "back" there. Needless retries seem to feed a queue once it
  passes 2 ms. Halving the budget's trickle or its bucket, or a least timeout of 3 ms, did not cure it. After the burst in that case, a call that had left stalled for 512 to 584 ms, which breaks promise 5.
- **Jitter and loss together** make the window bind at the short target, and calls then wait at the caller for about 24 times the jitter. That factor was 12 in all the runs above. Beside the new bulk lane one caller of eight then waited 293 ms
  in `long_messages_that_short_calls_shut_out`; 24 gives 199 ms, and 48 gives 172.
- Of 200,000 new swarm seeds one failed, 10005000649: the old bulk lane refused a long request that fitted. In seven, a call that had to succeed took over a second.
- `fleet` itself, separate machines and the fuzzers were not run.

## Slow hosts after a pause

120 hosts of one core, which make 580 calls a second each, and a third of them are paused for 0.8 s. Most were back within two seconds. About ten stayed a second or more behind until the load stopped.
A trace of one of those, by thread and socket, showed two loops. Either is enough to keep it there.

1. **A budget for each caller bounds what a caller sends, not what a server gets.** Every caller spent its whole budget, much of it earned from healthy peers, on the few that were behind, and the fewer those became, the more each got.
   The host read about 2,900 requests a second, where 580 were new. Each answer said how long its request had lain in the socket, and the caller threw that away as the trace of a pause.
   Now a retry is put off while the server is still reading older tries (`socket_queue.rs`).
2. **The own thread took a busy runtime for a blocked one.** A worker that had been away from a socket for 2 ms lost it. What the own thread read became tasks, which kept the worker away longer: with the first loop cured, it read nothing for four seconds.
   The queue moved from the socket to the tasks, where retries and polls each cost a read and a WORKING. Now an answer from the reading runtime counts as attending, in the simulator and in the library.

Seed 106. "Back" is here the first quarter second from which P99 stays within twice the usual, counted from the end of the pause. The load goes on for 4.2 s after that end.

| | 140 µs a packet: fail, retries, packets a call, back | 170 µs |
|---|---|---|
| Before | 4,592, 129,000, 2.99, never | 29,956, 147,000, 3.14, never |
| The first cure alone | 744, 70,000, 3.07, never | 7,850, 111,000, 3.27, never |
| The second alone | 3,184, 128,000, 2.77, never | 6,752, 129,000, 2.83, never |
| **Both** | **0, 33,000, 2.35, 2.2 s** | **2, 61,000, 2.53, not yet** |
| Both, with no echoes from calls that have ended | 0, 35,000, 2.36, 2.5 s | 99, 78,000, 2.60, never |
| Both, and the own thread leaves a serving socket for 20 ms | not run | 0, 32,000, 2.34, 2.7 s |
| The first, and the own thread reads only for timers | 0, 21,000, 2.27, 1.7 s | 0, 26,000, 2.30, 2.5 s |

On three more seeds, both cures failed no call at 140 µs, and 3, 130 and 8 at 170 µs. `slow-hosts-frozen`, at 200 µs, fails 8,773 calls where it failed 71,247; 3 with the 20 ms, and none if the own thread reads only for timers.

So what remains is the second loop. One read of 32 such packets takes longer than two looks, and the own thread steps in during it. The longer patience was not taken: it makes a runtime that really is blocked hold up
other handlers for 20 ms in place of 4, and that price has not been measured. The library's half of the second cure follows from reading its code, and has not been measured on real hosts.

## Every mechanism, and what fails without it

Each was turned off by a temporary switch, on a version from just before the first landing, or by a planted bug. Names in `code` are tests.

| Mechanism | Source | Without it |
|---|---|---|
| Timeout, budget and window together | | Deep, 0.4 s: 164,000 calls fail, 16 packets a call, never back |
| One timeout that follows the queue | RFC 6298, RFC 9040 | Fixed at 2 ms: back in 1.3 s, not 0.9 |
| A timestamp in every answer | RFC 7323 | It carries the samples and the evidence, so it has no switch |
| Tail-loss probe | RFC 8985 | P99 under 1% loss is 2.4 ms, not 1.1 |
| ...only while lossy | Eifel response, RFC 4015, in spirit | 0.03 more packets a call when calm. For 2,048 answers in place of 512: packets, back in 3.8 s, not 1.9 |
| The session's own response time | TCP's estimate for each connection | Handlers of 20 ms cost 7.3 packets a call, not 2.8 (with the warming) |
| A call's own sample as a ceiling | ours | `a_round_trip_that_was_measured_across_a_pause` |
| No sample from an overtaken frame | CoDel's minimum, in spirit | `a_path_that_holds_half_of_its_packets` |
| Retry budget | gRPC, Finagle | Shallow, 0.4 s: twice the drops, and 2.6 packets a call |
| ...repairs earn two | slow start | `slow_handlers_do_not_hold_up` |
| ...a reserve against silent peers | ours | A tenth of the hosts dead under 1% loss: over 1% of the other calls fail |
| No retry behind a server's queue | RFC 6298 (5.3), RACK | Slow hosts after a pause, above |
| Large heads only on evidence | RACK; Homa's RESEND | `large_heads_that_are_only_queued`. At one packet in place of 512 bytes, the test of the ceiling |
| ANSWERED after a slow handler | ours | `a_slow_answer_that_is_lost` |
| Top priority after 40 ms | ours | `a_large_head_gets_through` needs it by construction. No older test does |
| Congestion window | AIMD; DCTCP's alpha | `callers_that_fill_a_link`. Shallow, 0.4 s: three times the drops, and a stall of 1.5 s |
| ...a target of 50 ms until there is loss | ours | With 0 to 10 ms of jitter a port, the median is 451 ms, not 31 |
| ...and of 2 ms after it | CoDel, Swift | `callers_that_fill_a_link` |
| ...both eased by the backlog's wait | Swift's flow scaling, in spirit | the same, and `long_messages_that_short_calls_shut_out` |
| ...only losses since it bound | RFC 6582 | Deep, 0.8 s: hundreds of calls failed |
| Bypass for peers that are clear | ours | `an_overload_sheds_whole_steps_that_cross_the_bottleneck_and_no_others` is its test |
| Shedding whole steps, on proof | CoDel for RPC queues | `an_overload_sheds_whole_steps_and_only_after_one_has_expired` |
| Greeting again after 750 ms | | `a_long_silent_session_is_checked` |
| Narrow steps first | shortest first | `a_narrow_step_passes_a_wide_one`. `fleet-600`'s P99 over all steps does not move |

**No scenario that was tried fails without these**, so they are the next to go: the jitter of the backoff (7% more packets at an overflowing socket), the bound on a sample, the window's interval, its cap of 1,024, counting an empty budget as loss
(8% more drops), sparing late answers while `alpha` is low, and subtracting the sockets' waits. The interval and the waits are there for real schedulers, and were ablated only in the simulator.

## Greeting again stays

A pair that speaks less often than every 750 ms pays a round trip. Without it the calm load costs 0.08 packets a call less, but the first call to a restarted server ends "unknown", however long ago the restart was. The call cannot
move to the new session: the address may have moved between live machines, so nothing proves that the old one did not run it. Trusting for 950 ms raised the errors in `chaos` by a seventh. The other two options were not built. A ping within
the session costs the same round trip and packets, and saves only four MACs. Refreshing in the background costs every pair 2.7 packets a second, which is more than the greetings for just the pairs that it would help.

The price is real: `relapse` at a twentieth of its rates is an overload, since nearly every call then costs four packets. So the table of scenarios leaves it out, and it has a test at full size.

## Wrong guesses

- **That slow growth starved some callers after a long outage.** Faster growth failed more calls. A trace showed their windows at the least size for two seconds: each repair of the outage's own losses counted as new congestion.
- **That a delay of 5 ms means a queue.** Under jitter that made a load that fits wait half a second, or fail. With 50 ms throughout, a 1 MB port overflowed before any caller noticed. Hence two targets.
- **That a caller could forget its losses while bound.** Those that were spared went back to the long target and crowded out the rest: waits of 109 ms in `saturate`, where 20 seeds now give 33 to 51.
- **That a quick answer from before the congestion shows a peer to be clear.** Most of a burst then went past the window. Demanding a fresh one shut out the peers that only local steps call. Now one call at a time finds out.
- **That lateness is always a queue.** The black-box audit held half of a host's packets for up to 3 s. The timeout rose, four slots were held for 250 ms each, and a load of 700 calls a second was shed as an overload.
