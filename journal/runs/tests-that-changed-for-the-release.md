# Tests that changed for the release

A fault test's limits, timing, workload and seed may not change to make it pass. A test that was itself wrong is replaced by one as strict, and somebody who
did not write the change checks that. This is an independent review of every change to an existing test, checker, planted bug or gauge from `768bf8d` to `015ae56`.
The verdicts are by reading. Only the window's tests were run, in their old forms and with one bug planted. [The authors' reasons](tests-that-failed-by-chance.md) are given elsewhere.

No test was deleted without a successor, and none was newly ignored. The lab's scenarios, its checkers of the promises and the black box's rules are unchanged.

## Weaker

| Test | Change | Was the old one wrong? | Verdict | Smallest remedy |
|---|---|---|---|---|
| `on_two_cores_a_built_in_scenario_is_scaled_down…` | `crash` became `overload`, in a program of its own | As a test of scaling, yes: 320 processes do not scale down | **Weaker.** It also held the promises through a kill and duplicates on two cores, and `overload` has no fault. No test now runs `crash` on real processes | Keep `crash` on two cores as a long check |
| `a_cut_path_of_either_rack…` | Calls at 1.2 s, not 0.2, and the cut ends at 2 s, not 1 | Yes: the calls raced the cut's beginning | **Weaker.** The 800 ms to get round are the same. But a session is trusted for 750 ms, so now hellos find the path, and no request in a warm session meets the cut | Calls at 600 ms, and both ends at 1.4 s |
| The window's `a_caller_whose_steps_have_waited_long_yields_less` | Its half about losses was dropped | No | **Weaker.** The window's tests all pass without `HALF_CUT_WAIT`. The old half passes, given a loss behind a queue, and catches that | Restore it, with `lost(now, 45 * MS)` |
| The window's `…a_short_queue_counts_too…` | 500 answers to reach the least window, not 200 | No | **Weaker**, and needlessly: 200 passes | Restore 200 |
| The window's `…nor_a_hiccup_makes_it_bind` | 40 late answers must now bind it, and be forgotten within 250 | No: [the design changed](../decisions/congestion-is-a-queue.md) | **Weaker: a property was given up.** The old form fails at the tenth late answer. The window then binds for 264 answers, and falls from 100 to 85 | Accept it, and assert that the window stays over 80 |
| `a_slow_handler_is_waited_for_unless_the_network_is_lossy` | The lossy case was dropped with its mechanism | No: the design changed | **Weaker: a property was given up.** On a lossy network, a lost call to a handler of 10 ms is now probed after 20 ms, not 0.4 | Accept it, and assert the 20 ms |
| `congestion_must_last_and_a_draw_doubles_the_wait…` | Draws every 12 rounds, and no cases of delay | No: [the design changed](../decisions/many-paths.md) | **Weaker: a property was given up.** Congestion that is on every path draws up to four times as often. Only the simulator now tests leaving a path for its delay. The new case of exactly half is stricter | Accept it |
| The snapshot of the table of scenarios | Accepted anew | | The promises are checked as before. **These figures are worse:** `backlog` P99 2.7 to 5.7 ms; `steps-path-cut` step P99 1.8 to 2.3 ms; `chaos` 719 errors to 732, and its stall 206 to 241 ms; goodput under steps by 1 or 2 points. `saturate`, `rack-loss` and most peak queues are better | This record |
| The bench's sink | It also accepts the first eighth of the pattern | No | **Slightly weaker**, and no fault test: a whole message cut to exactly an eighth would pass | Accept an eighth only from `SleepingBulk` |
| The cache's example in `test_documents.py` | Run with a timeout of 2 s, not the default 0.3 | Yes: a slow machine could break it | **Slightly weaker**, and no fault test: the example is not run quite as written | None |

## As strict, or stricter

| Test | Change | Verdict |
|---|---|---|
| `relapse` in the table of scenarios | Back, and excused one broken promise with under 30 errors | **Stricter** than leaving it out, since the snapshot pins its one error. It is still weaker than before it was left out, and still **a miss**: one needless error, and a stall of 1.2 s. The excuse does not name its promise, and should |
| `a_link_that_keeps_changing_its_rate…` | 0.8 became 0.85 again | **Stricter** |
| `shards_get_three_quarters…` | No longer ignored, with the same limits | **Stricter** |
| `BufferTooSmall`, in two tests | In place of `ResponseTooLarge` | **Stricter:** the same outcome, and both sizes |
| `a_thread_that_stops_in_the_middle_of_a_turn…` | A branch for when the endpoint's own thread is the one that stops | **As strict.** That case hung, and the system was mended. Every old assertion holds where it could hold before, and the 2 s apply to both branches. The new test that forces this case allows 30 s |
| `sigterm_lets_a_call_that_has_begun_finish…` | A short request in place of 2 MB | **As strict.** The signal always came after the request had arrived. The response, its rate and the assertions are the same |
| grpc-go's `cancel_after_begin` | The server is paused | **As strict.** The case only asks that its client sees its own cancellation, and an early answer from a proxy can still fail it |
| The switch's backlog | Sent again each second until it is there | **As strict.** The same depth and limits. Only the setting up is repeated |
| The doctor's relay | It joins two fixed addresses | **As strict.** The same MTUs and assertions. It now drops what comes by other paths |
| `a_peer_of_another_wire_version…` | The peer rejects every hello, not one | **As strict** for a real peer. One rejection and then silence now reads "unreachable", on purpose, and a new test holds that |
| The window's other tests | Rewritten for probation, and for losses behind a queue | **As strict** for the new rule. Jitter is 45 ms, not 40, and harmless loss is 50 or 100%, not 10 |
| gRPC's tests of liveness and of the wire | Moved to `crates/stream`, with a plain echo for a handler | **As strict.** The same withheld answers, times and assertions. Spoilt and cut bytes are tried at both layers |
| The tests of marks, the ledger and transfers' buffers | Moved, with what they test | **As strict** |
| The black box's gauge | Random bytes, not zeros | **As strict: the old gauge was wrong.** It spared the relay the eavesdropper's work, which every real packet costs. What fits falls by about a tenth, and only the tuned layers have an eavesdropper. The 85% stands, and [is still broken at times](../decisions/what-bulk-needs.md), so `leave-room-to-slow-down` still proves little |
| The black box's relay and ports | It carries all eight paths, from port 17420. A new layer cuts the first path | **As strict.** The old relay sat on the hosts' second path, and dropped hellos by any but the first, as no network would. Faults still strike every path |
| The swarm's socket size | Moved out of `Config` | **The same.** MTU, link, socket, memory, tuning and clock are drawn in the old order. Three seeds were added, and none removed |
| The simulator's send queue | Kept in order of leaving | **As strict: the old one was wrong.** It searched an unsorted queue by halves |
| The simulator's takeover, and its idle link | `takeover_delay`, and idleness of the whole link | **As strict.** The library changed in the same ways |
| The planted bugs | Old patches follow the code, and 14 are new | **As strict.** Each plants the same bug, and none was removed. `QUICK=1` skips the swarm only for a bug that a test has caught |
| The bench's senders | One bulk thread each, not eight on one core | No limit is involved. Its figures for `one message at a time` and `many senders` cannot be compared with older ones |
| Rigs | Addresses of their own, panels in memory, runtimes with I/O, a panic with no hook, `sync` before the tests, and `asyncio.TimeoutError` | **As strict.** No limit, load or assertion changed |
| Renames, and the lab's tests' move to `lab/cli` | | **The same** |

## What was done about it

The review's remedies for the first five weaker rows were applied as it gave them: `crash` on two cores is back as an ignored long check, the cut path's calls are at 0.6 s, and the window's three tests have their old limits or the floor of 80.
The hiccup, the slow handler under loss and the doubling wait went with their designs, and stay as they are.

## A second review

Somebody who wrote none of them checked the changes from `86c1def` to `ce16084`. No test was deleted or newly ignored, and no limit or seed of a fault test changed.
The timing of two faults did: the simulated neighbour's, and the start of a pause.

| Test | Change | Verdict |
|---|---|---|
| The simulator's neighbours | Each packet is late by a random part of its time on the link | **Weaker in one case, in which the old model was wrong;** as strict otherwise. See below |
| `survey --lab` | Its second run is TCP's, not ours without bulk | **Weaker,** because errors and stalls of short calls alone no longer count in the lab. The simulated survey still counts them. Not restored: it is a benchmark |
| `scripts/isolate` | Tests in real time run one at a time, on their own loopback, with files in memory | **As strict in every limit, load and assertion, and weaker in what happens by accident:** no test now meets another's load, or a disk that is slow to sync. Plain `cargo test` still does. Exit codes pass, and IPv6, TUN and nested namespaces work inside, so no test skips for want of those |
| `a_rate_that_delay_holds_down…` | Noise of 105 us, not 140, since the target fell by 35 | Another workload, and needlessly: 140 still passes. **Restored:** it runs both |
| `without_priorities_a_short_call_waits…` | Homa's fixed credit in place of our pacer | **Weaker,** because it no longer ran the default. The old form passes, by 3.1 times where it asks for 3. **Restored:** it runs both |
| The caller's `window_tests.rs` | `once_a_buffer_overflows…` was renamed and lengthened, and a test was added | **As strict.** Every old assertion stands. Those that name the least window now ask for 1, not 2, in as many answers. The old name's "for as long as it binds" went with the design, and had been checked for only 200 answers |
| The doctor's bad hop | The switch, in place of a relay | **As strict.** The same MTUs, cleared DSCP, closed ports, exit codes and assertions |
| The proxy's histories | Judged by the lab's Whole and Once | **As strict.** A spoilt request, a spoilt response, a second run, and a run of a call that was "not executed" each still fail it. What only gRPC promises stayed in the test |
| Tests that pause a process | They wait until it has stopped | **As strict: the old ones were wrong.** No pause is shorter. The frozen pull's 2 s now count from the freeze, and not from the signal; the proxy's limits still count from before it |
| The recovery cases | Moved to `lab/workload`, with a scale | **Stricter.** At scale 1 the traces are the same. The judge now names broken promises, and refuses a baseline that was never healthy |
| The planted bugs | Three follow the code, and two are new | **As strict.** All patches apply. The four of those five that are in `lab/planted` were planted, and each fails a test. The black box's was only read |
| `relapse` in the table of scenarios | None, but its 5 errors became 0 | **Stricter:** this review removed its excuse |
| The table's snapshot | Accepted anew | The promises are checked as before. **These figures are worse:** the stalls of `steps-path-cut` (241 to 379 ms), `steps-path-loss` (96 to 142) and `relapse` (1,117 to 1,287); `backlog`'s P99, 5.7 to 8.0 ms; `steps-path-loss`'s step P99, 2.4 to 2.6 ms; `crash`, 222 errors to 223 |
| `path_tests.rs`, and rigs that follow new signatures | | **As strict** |

**The neighbours.** Seven generated seeds failed, and the simulator was changed, not the protocol. So they were run again with both streams, on the code just before `ce16084`:

| Stream, and the port's buffer | Seeds with errors | Stall | Drops |
|---|---|---|---|
| Exact, 300,000 B | 4 of 7 | 698 to 1,885 ms | 1,852 to 11,917 |
| Exact, 299,000 or 300,700 B | 0 of 14 runs | 37 to 66 ms | 786 to 2,467 |
| Randomly late, 300,000 B | 0 of 7 | 15 to 64 ms | 1,017 to 2,396 |

A failure that a third of a percent of buffer cures is a resonance of exact clocks. Elsewhere the new stream is as harsh: on the 66 seeds from 7,000 to 7,300 that have a neighbour, it carries 4.49 Gbit/s
against 4.51, fills 99% of the port as before, and the median run drops 1,870 packets against 1,810 (9% fewer in all). What is no longer tested is a port that admits nothing of ours for seconds while a neighbour flows. Calls then fail, as in a cut.

Two simulated tests are unchanged, but by their authors' account pass only on the seeds that they have: `sixty_receivers_behind_one_slow_uplink…` and `long_messages_that_short_calls_shut_out…`. They guard against change, and prove less than their names say.

## A third review

Somebody who wrote none of them read the changes from `bc0cccc` to `cf1759b`. **None is weaker.** No test was deleted or newly ignored, and no limit, timing, workload or seed changed.

| Test | Change | Verdict |
|---|---|---|
| The table's snapshot | Accepted anew, in two rows | The promises are checked as before. **Worse:** `chaos`, 721 errors to 722, and `relapse`'s drops, 6,020 to 6,070. `relapse`'s P99s and its stall (1,287 to 1,263 ms) are better |
| The caller's `window_tests.rs` | A new test, of loss behind a steady and a jittery delay | **Stricter.** The old tests give no falls, so they meet the old threshold and assert the same. The new one is handed its falls, and does not test how a session samples them |
| `members.rs` | A new test, that a held request does not pass to a later session | **Stricter** |
| The recovery cases | `overload-creep` and `noise-few` are new | The old cases are the same. No test runs the new ones: only `lanebreak recovery` does |

No test was added for a buffer that is dropped on the lane (`is_quick_to_drop`), nor for the latency of whole calls under [jitter and loss](../decisions/loss-amid-jitter.md).
