# On two crowded links, stalls and drops are over what their tests aim at

Found as: reading the code

Kind: Waits of over 500 ms, and queues

Users see: When dozens of receivers fill one uplink, or short calls fill a receiver's link, a long message can go 100 to 500 ms without a packet. No call fails.

## How it showed

Two simulated tests passed only on their own seed: long messages that short calls shut out, and sixty receivers behind one slow uplink. When sessions
got [unguessable names](../fixed/bug-a-member-answered-for-another-host.md), which set the phases of polls, that luck ended. No call fails, and no promise is broken.

| Longest stall on seeds 1 to 20, which take the cases in turn | Aim | At 416700f | Now |
|---|---|---|---|
| Shut out: 500 messages | 250 ms | 194 ms | 245 ms |
| Shut out: 2,000 messages | 400 ms | 353 ms | 363 ms |
| Sixty receivers: 1,000 messages | 100 ms | 52 ms | 282 ms |
| Sixty receivers: 300 messages | 100 ms | 235 ms | 188 ms |

The third row is not worse by the names: with those alone, seeds 2 and 4 still had 52 ms. The second was 499.8 ms just before lost turns were repeated for longer.

## Cause

Fairness grants overbook the port in the first. In the second, the receivers' first windows overflow the uplink, and each lost fairness grant costs 47 ms.

## What was tried

These, on seeds that the tests do not use. None was kept.

| Sixty receivers, ten seeds for each case | Longest stall, 1,000 and 300 messages | Mean drops |
|---|---|---|
| As it is | 178, 173 ms | 12,979, 9,992 |
| A first window of 16 KiB | 182, 158 | 10,319, 20,082 |
| Slow start does not resume after marks | 214, 158 | 9,992, 11,181 |
| Once the port has overflowed, every mark counts | 177, 141 | 9,831, 7,378 |
| Once it has overflowed, any lost turn is repeated, from 16 ms on | 174, 141 | 11,131, 11,303 |

| Shut out, thirty seeds for each case | Longest stall, 500 and 2,000 messages | Why not |
|---|---|---|
| As it is | 193, 367 ms | |
| In a silence a turn is late after 94 ms, and not 200 | 193, 286 | `a_message_that_only_trickles_does_not_keep_a_healthy_one_from_memory` fails, and the test's own seeds still have 194.3 ms against 193.7 |
| In a silence a round takes 94 ms, and not 141 | 192, 388 | The short calls wait up to a third longer |

No constant was fitted to the seed. The two tests keep their limits and seeds, and two more demand the promise on twenty seeds.
Since [turns share sends](../fixed/bug-a-backlog-of-pages-feeds-itself.md) the first passes again, as much by luck as before, and is not marked.

`senders_that_follow_each_other_do_not_lengthen_the_queue` was drafted with an aim of 3 ms, which it misses too: up to 807 of its 2,200 short calls take longer (journal-58).

## Test

`lab/sim/tests/sim/stalls.rs`: `long_messages_that_short_calls_shut_out_do_not_clog_the_port` and `sixty_receivers_behind_one_slow_uplink_all_keep_moving_and_refuse_nothing`, beside those that end in `on_any_seed`.
The two that end in `than_they_once_did` demand the stalls of 416700f, and that of the sixty receivers is an expected failure. The other passes since [the simpler turns](../../decisions/long-paths-and-late-hosts.md).

    cargo test -p lanebreak-sim --test sim stalls

## Cost

The stalls in the table.

## Review

An independent review checked the tests over twenty seeds, which demanded only the promise. It measured 416700f on the same runs, and added the tests with those limits.
Since then [lost turns are repeated](../fixed/bug-lost-turns-made-a-message-wait-a-second-round.md) in a silence too. Under `lanebreak sim`, that took the second row from 499 to 363 ms.
The third is mostly the cost of [resuming slow start after marks](../fixed/bug-early-marks-make-a-message-late.md).

## Since repeated turns go alone

[That fix](../fixed/bug-lost-turns-made-a-message-wait-a-second-round.md) and others left the four rows at 210, 337, 165 and 141 ms. So the second and fourth are better than at 416700f, and the first and third still worse.
Sixty receivers cannot see each other, and their first 64 KiB each is nearly four times the uplink's buffer. A smaller start would slow every lone message, and did not help.

The expected failure of sixty receivers now covers only its two aims: an error or a stall of 500 ms fails it. `sixty_receivers_behind_one_slow_uplink_lose_under_a_tenth_of_their_chunks` enforces a mean
of under 20,000 drops on twenty seeds, where there are 12,543.

## Since marks cut one window for the endpoint

With [that controller](../../decisions/the-bulk-controller.md), sixty receivers drop 1,400 packets a run, in the mean of 100 seeds. `sixty_receivers_behind_one_slow_uplink_all_keep_moving_and_refuse_nothing` now meets its aims on its seed, and is not marked.
The two tests that end in `than_they_once_did` are still expected failures.

## Since wire version 4

The sixty receivers' own seed stalls for 103.6 ms, so that test is an expected failure again. Its limit on drops and errors stands. It is partly chance and partly worse, and the cause is not traced:

| Of 48 seeds, those that stall for 100 ms or more; the longest | 1505d7bf | Now |
|---|---|---|
| 1,000 messages | 17; 129 ms | 22; 172 ms |
| 300 messages | 1; 114 ms | 13; 188 ms |

`callers_that_fill_a_link_with_short_calls_share_the_wait` has a request wait 127 ms on its third seed, which is an expected failure too. Its other four seeds keep the limit of 100 ms.
It had passed by luck: of seeds 1 to 20, four were over that limit at 1505d7bf, with up to 234 ms, and only this one is now. The typical seed's longest wait has risen, from 56 ms to 72.
