# The check of tests after the old lane

An independent review read the tests, expected failures, audit rules and promises that changed after 1505d7bf, the last commit with both lanes, up to 6d67b6a4. It took its list from git, and ran only what it changed.
It did not judge the planted bugs beyond their names, the fuzzers' ported attackers, or the dissector's test.

## Looser, and not justified

| What | Why | Now |
|---|---|---|
| The ceiling of `heavy_loss_amid_jitter_in_front..`, from 2,625 to 3,500 | A ceiling is never raised, and this one is bcfcbf23's own figure | Its author took that back before it landed. The test then failed, with 3,095 |
| The closing of `bug-a-step-can-be-shed-in-part` (P25) | At dc3119df its test sheds 37 steps in part. Calls to [a throttled peer](../decisions/windows-beside-gates.md#a-throttled-peer) are also shed apart from their step, by design, and P25 has no such exception | Reported, and not mended by this review |
| `Stopwatch` with no real-time priority, as for a user who is not root | It took the test's own load for a stall. A copy in C, beside 32 spinning threads on four cores, counted 2.1 s of 3 | A wait for a core is no stall. The stopwatch itself counts 6 to 10 ms under that load |
| Ends and Moves in the lab's tests | Each call was shortened by all the stalls of its run | By the most that a span as long as the longest call can have lost |
| The simulator's floods of pages, from 4.4 to 6.2 Gbit/s | A caller that must be behind needs the higher rate. But two loads went: 8.8 Gbit/s on a near path, and a mixed method at 4.4 | Both are back, and pass |
| `a_suspect_that_returns_behind_two_dead_paths..` | Returns 400 ms apart were no longer tried on six pairs of paths, and one pair was spared the step at which it fails | Every pair has both steps, within the same limits |
| The warning in `docs/promises.md` about a congested caller and a successor without watermarks | It went, though the bug is open and the simulator shows it | It is back |

## Looser, but justified

| What | Why |
|---|---|
| Assertions inside `unless_stalled` | None excuses damaged bytes, a second run or a false outcome, and each excuse is printed. Stalls add up, though: with real-time priority the copy in C counted 5 to 93 ms in 3 s on a busy machine. So the three slacks of 40 and 50 ms can hide a fault on some runs |
| P221, and the removed test of a quiet session | No protocol keeps both the old P221 and P28. Undeclared calls still take four packets, so the bug was closed by a narrower promise, and not by a cure. Declared calls gain, in fleets of any size |
| "At most once" does not bind a declared method; the audit's `once.twice` and `once.cut-off` | The caller asks for it. The audit allows one run in each life of a host, and judges undeclared calls as before. `lbgrpc` takes an existing `idempotency_level` as that request, which the changelog says |
| The count of packets in the audit's `heirs` | It had counted first contacts, of which P221 says nothing. The limit is still 2.5. It covers silences of up to about 4 s, and a scripted test has 10 s |
| Q96 | It changed before 1505d7bf. A pull may fail where it once guessed, and never delivers a mix |
| Fast needs UDP | Without UDP no call passed before |
| A dead rack draws under 450 hellos a second, for 250 | It draws 409. Its 320 ports each need a try in every second to keep both P38 and P40, and its calls must now end at once |
| A peer may become suspect 3 ms later | P39 states a least time, which is still exact |
| One copy of a request for each probe, for one in all | That is rule R2. The probes are counted, and bounded at three |
| `a_queue_adds_only_its_own_length_to_a_call` | Its count of packets pinned the retired rule W9. Its limit on time fell from 13 to 11 ms |
| `a_restart_soon_moves_or_ends..`, `one_welcome_does_not_release_all..`, a dead peer's TCP connection | Each pinned a mechanism that has changed. The loads stay, and are judged by their outcomes |
| `a_caller_that_cannot_read_its_answers..` has longer responses | The test needs an overload, which bundles of empty responses had undone. Its assertions are the same |
| `without_priorities_a_short_call_waits..` sums ten calls, for one | It tests the simulator's switch, and no promise. Its one call had sunk to 2.85 times, for a least of 3. With priorities all ten take 9 to 10 us, so the change hides no delay |
| The snapshot of the simulator's scenarios | It records figures, and the lane has changed. It accepts losses too: the short calls' P99 in `backlog` is 11.4 ms for 6.2, and in the loads of steps up to 17% more. Steps in `steps-path-loss` take 4.3 ms for 3.0. `relapse` has 49 errors for 34, and `rack-loss` 5 for 2. `crash` has none, for 224 |
| Idle calls behind a proxy | Its limit fell from 1,000 probes to 796, but each stall of the test's server allows 1,000 more. The old bug needs about eleven such stalls to pass |
| The unit tests of the old lane's parts: saturation, the dealer, the socket's queue, the server's clock, turns of silent peers, stale samples, and loss at a gate | The parts have gone. `express/tests/gates.rs` and the simulator's `fitting` judge such loads by outcome. They were not matched one by one |
| Three tests of transfers with a peer of version 3, and the bug of a downgrade | No such peer can open a session |

## As strict, or stricter

| What | Note |
|---|---|
| P112 | It now covers restored copies. Its test is an ordinary one, and tries every kind of sealed packet of a call |
| P114 | The same total for one serving partition, and less for more |
| P141 | Only its words changed |
| P202 | The exception for lone calls has gone. The audit's list named a file that no longer tests it, and now names `paging.rs` |
| The other expected failures that became ordinary tests | The loads and seeds are the same |
| `jitter_does_not_hide..` | Its loads are now an ordinary test. The expected failure has more jitter, and the same ceiling |
| `strangers_hold_few_descriptors..`, `pages_on_a_very_slow_link..` | The first now counts only the strangers' connections, against 256 for 356. The second allows no page on the slow link |
| Scripted tests of bounds, members, impostors and invited pages | Each is ported, or has a twin in `express/tests/` or `paging.rs` |
| The wire's vectors, the parser's attack, three goodbyes, the wide cipher | They follow version 4 |
| The removed test on two cores, the wide step, streams behind a router, relays that go on after a signal, Python's failover | A duplicate, or the same assertions |
