# Congestion is a queue

## The problem

The caller has [one window for all peers](one-timeout-one-budget-one-window.md), and it took every loss for congestion. So [one lossy peer](one-lossy-peer.md) could hold up the calls to all the others.
Writing the cases down as one program, now `lanebreak recovery`, showed two more holes. Steps that overloaded one server's port were never shed: 124,000 calls ended unknown, and 37% of the port went to whole steps.
And a rush of first contacts never bound the window, since a welcome told it nothing.

## What was chosen

Rule R6 of [the protocol](../../docs/protocol.md) has the pseudocode.

1. **A loss counts only if what got through had queued**, as in TCP Veno. A link that is merely lossy shuts no window.
2. **Each peer's own answers say whether it is behind that queue.** A peer is on *probation* from a lost or late answer until 64 without one, or three quick ones. Only such peers wait for the window.
3. **All evidence counts, and only evidence.** A full port drops large copies and passes small probes, so repairs alone hid nearly all of its losses: a MISSING now counts. So does a welcome. The good answers of quick peers no longer dilute the rest.

A window for each peer was not built. Sessions are nearly idle, so each would learn nothing in time, and a step would wait for several windows at once.

| Also tried | Result |
|---|---|
| The first rule alone | Cures a lossy peer on a quiet network. With 0.5 ms of jitter as well, 16,000 calls to its healthy neighbour fail |
| Passing the window by round trip alone, or by it *or* a clean record | A lone peer's new calls overtake its backlog: waits of 129 to 186 ms in `saturate`, and steps that were not whole |
| The short target only after one answer in 16 is a loss | Jitter with 0.5% loss has a median of 31 ms, not 930. But the port overflows for longer, and `long_messages_that_short_calls_shut_out` stalls for 404 to 406 ms. **The best lead on the jitter below** |
| Slow start once the queue is gone | `overload-port-250` collapses: 117,000 calls unknown |
| One cut for losses and late answers | A request waits 406 ms in that test |
| A least window of 1 that grows with the wait | No better than 2 |

That test sits near its limits. The target's share of the wait went from 1/24 to 1/28 for it: 24 gave a wait of 401 ms, 28 gives 359, and 32 gave 4,103 drops.

## Greeting again, and `relapse` at a twentieth

The round trip cannot go without needless "unknown". A caller that sends at once and hears nothing cannot tell a server that was dead already from one that ran the call and then died.
So it stays, but is skipped while the window binds, when it would cost certain failures to spare an unlikely one. Half of the calls of the shrunk `relapse` are first contacts, which overload its switches for 3 s whatever is done.

| Seed 1, as each rule was added | Calls that fail, of 26,508 | Packets a call |
|---|---|---|
| Before | 3,918 | 5.0 |
| Welcomes feed the window | 2,824 | 4.4 |
| Never greeting again | 394 | 3.7 |
| Instead, not while the window binds | 310 | 3.8 |
| As it is now, with a least window of 2 and a base round trip of at most 2 ms | 1 | 3.4 |

It is back in the table of scenarios as a known miss. A calm load still costs 2.14 packets a call: 0.08 is the warming, and most of the rest is greeting again.

## Why a takeover cost so much

On a host that spends 200 µs on a packet, one full read takes 6 ms. The own thread took that for a blocked runtime, and read the socket on the only core, ahead of the handlers: a receive livelock (Mogul and Ramakrishnan).
Its patience is now the time of one full read and its sends, by the measured cost of a send. That is 2 ms, as before, unless a send takes over 30 µs. `paused-200` failed 45,194 calls before, 1,724 with 6 ms, 1,300 with 8, 2 with 12,
and 1 with reads of 8 packets and any read counting as a sign of life. The library's half was not measured on slow hosts.

## Results

Simulated, with plain hosts, on seeds 7001 to 7003: `lanebreak recovery --seeds 7001..7004`. **None of this was run in the lab.**

| Case | Result | |
|---|---|---|
| `relapse-uplink`, `relapse-switches` | no failure; back in 0.3 and 0.6 s; 2.23 and 2.24 packets a call | met |
| At 70% of `deep`, `shallow` or `packets`: outages of 10, 100, 400 and 800 ms | back within 0.3, 0.3, 1.0 and 2.1 s, where the backlog needs 0.02, 0.23, 0.93 and 1.87. Six calls fail in one run of `shallow-800`, and none elsewhere | met |
| The same from a `cold` or `warm` start, or after a `burst` | no failure; back within 0.5 s, and 1.9 s where the backlog needs 1.67 | met |
| ...the stall in `packets-burst` | 614 to 724 ms, and 512 to 584 before | **missed, and worse** |
| `paused-140` | no failure; back in 1.0 to 1.1 s; 2.29 packets a call | met |
| `paused-200` | 59, 1 and 1,068 fail; back never, in 3.7 and in 3.1 s. `slow-hosts-frozen` fails 3 and 1 (two seeds), and 8,773 before | **missed** |
| `overload-deep-2`, `-5` | 97 to 100% to whole steps; no unknown; no other step fails; back in 0.6 to 1.4 s | met |
| `overload-shallow-2`, `-5` | 96%; at most 0.04% of failures unknown; no other step fails; back in 0.2 to 1.2 s | met |
| `overload-port-25`, `-250` | 92 and 96%; at most 16 unknown; no other step fails; back within 0.4 s | met |
| `hot-port`, `hot-socket`, `hot-socket-4` | the last ends within 1.6, 1.3 and 1.5 times what endless buffers need. `hot-port` was 6.9 times | met |
| `dead-rack`, `dead-rack-loss` | the others' P99 is 0.92 to 1.10 times what it was | met |
| `calm` | 2.14 packets a call | **missed** |
| `relapse-small` | 166, 10 and 138 fail | **missed** |
| `lossy-peer-5`, the audit's case | no failure; P99 of healthy peers 1.1 to 1.7 ms. The old rules pass the first seed too | met |
| `lossy-peer-2`, `-noisy` | P99 of the healthy peer's new calls 1.4 to 2.4 ms, where they used to fail. But up to 10,163 of its calls are shed from the backlog that the caller's own jitter left, behind calls to the lossy peer | **missed** |
| `noise-jitter`, `noise-both` | no failure, but a P99 of 1.1 to 1.2 s under 10 ms of jitter. **With jitter alone it was 0.22 s before this change** (one seed). Presumably a copy that overtakes its original passes for a loss | **missed** |

P99 by `lanebreak sim NAME --warm --seed N`, beside the second baseline's protocol. `fleet` was not run, and the baseline's `fleet-600` did not finish in the time that it was given.

| | Baseline | Now | |
|---|---|---|---|
| `steps` | 3,581, 3,462, 3,519 µs | 2,069, 2,600, 2,476 | met |
| `incast-loss` (two seeds) | 1,937, 2,221 µs | 1,974, 1,989 | met |
| `barrier` | 99.5, 101, 103 ms | 13.3, 13.2, 13.7 | met |
| `barrier --hosts tuned` (two seeds) | 5.5, 5.6 ms | 7.1, 7.0, and 14 before this change | **missed** |

The last was a timeout learnt from a welcome that had waited in a rush of hellos. A welcome that no request waits for is no longer a sample.

## Every mechanism, and what fails without it

Each was turned off by a temporary switch, on a version from just before the probation, for one seed, and mostly with a third of the hosts. Names in `code` are tests or cases.

| Mechanism | Source | Without it |
|---|---|---|
| One timeout that follows the queue | RFC 6298, RFC 9040 | [Measured before](one-timeout-one-budget-one-window.md): back in 1.3 s, not 0.9 |
| Tail-loss probe | RFC 8985 | `noise-loss`: P99 3.3 ms, not 1.9. `dead_peers_do_not_slow_the_repair` |
| A bound on each sample | ours | `relapse-small`: 507 fail, not 231 |
| The session's own response time | TCP's estimate for each connection | `noise-handlers`: 6.6 packets a call, not 2.1 |
| A call's own sample as a ceiling | ours | `a_round_trip_that_was_measured_across_a_pause` |
| No sample from an overtaken frame | CoDel's minimum, in spirit | `a_path_that_holds_half_of_its_packets` |
| Retry budget | gRPC, Finagle | `an_uplink_with_a_deep_or_a_shallow_buffer_comes_back` |
| ...repairs earn two | slow start | `lossy-peer-2`: 4,714 fail |
| ...a reserve against silent peers | ours | `noise-dead`: 612 healthy calls fail |
| No retry behind a server's queue | RFC 6298 (5.3), RACK | `paused-200`: 970 fail, not 0 |
| Copies of only what is lacking | SACK | A protocol test's echo of 1,650 bytes never ends |
| Top priority after 40 ms | ours | `a_large_head_gets_through` |
| ANSWERED after a slow handler | ours | `a_slow_answer_that_is_lost` |
| Withdrawing an unfinished request | ours | `a_request_that_is_still_being_sent_at_its_deadline` |
| Acks above the floor | SACK | `one_slow_handler_neither_blocks_later_calls` |
| Window, with two targets eased by the wait | AIMD, DCTCP, Swift | Measured before: `callers_that_fill_a_link` |
| ...only losses since it bound | RFC 6582 | `deep-800`: a stall of 1,251 ms, not 810 |
| ...an empty budget counts as loss | ours | `packets-burst`: a stall of 1,704 ms, not 860 |
| ...MISSING counts as loss | ours | `overload-port-250`: 126,000 unknown, not 117 |
| ...quick peers do not dilute it | ours | `overload-port-25`: 59,000 unknown, not 0 |
| ...hellos take slots, and welcomes are signals | packet conservation | `relapse-small`: 60% more drops; 302 fail, not under 10 |
| ...silent peers take none | ours | `overload-port-25`: 874 unknown, not 2 |
| ...twice the room for retries | ours | `shallow-800`: 42 fail, not 4 |
| Passing the window | ours | `an_overload_sheds_whole_steps_that_cross_the_bottleneck_and_no_others` |
| ...in place of being shed | ours | `overload-port-25`: 4 other steps fail |
| Shedding on proof | CoDel for RPC queues | `an_overload_sheds_whole_steps_and_only_after_one_has_expired` |
| Shedding a step that is too late | ours | `overload-deep-2`: 3,043 unknown, not 0 |
| Narrow steps first | shortest first | `a_narrow_step_passes_a_wide_one`: 369 µs |

**Deleted**, since nothing failed: the window's interval and its forgetting, trying a quick peer with one call at a time, the ranks of silent peers, a second timeout for lossy sessions, ignoring a paused server's samples,
and the 10 ms in which a welcome to a new session was doubted. **Kept though nothing failed:** the backoff's jitter (11% more drops at a full socket), the token that a slow handler earns back, the shared grid of polls, and subtracting the server's wait.

**It is not smaller.** What was added is as long as what went: 201 lines each way. Nearly every mechanism that was turned off failed some test, and 500 lines cannot go without giving up such properties.

## Wrong guesses

- That an overflowing port shows as repairs. It shows as MISSING.
- That the queue in a server's socket delayed `barrier`'s retries. It was the welcomes' samples.
- That the lossy peer was cured, after two seeds. The three that were kept for the end showed what is left.
- That the regression under jitter came from copies that overtake. It came from needless retries, which empty the retry budget when jitter begins. An empty budget passed for an overflow, which set the short target, which held for as long as the window bound.
  Now only a loss proves a shallow buffer: on seed 7001, `noise-jitter` has a P99 of 62 ms, not 1,122, and `packets-burst` stalls for 591. `noise-both`, with loss as well, is as before.
- That a window which binds means a congested caller. An independent audit saw one dead peer make it bind, so that a handshake was skipped, and a call to a server that had restarted 4.8 s before ended unknown.
  The handshake is now skipped only while calls wait for the window. The shrunk `relapse` fails 5 calls by it, not 1.
