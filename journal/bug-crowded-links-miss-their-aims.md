# On two crowded links, stalls and drops are over what their tests aim at

Found as: reading the code

Status: open

## How it showed

Two simulated tests passed only on their own seed: long messages that short calls shut out, and sixty receivers behind one slow uplink. When sessions
got [unguessable names](bug-a-member-answered-for-another-host.md), which set the phases of polls, that luck ended. No call fails, and no promise is broken.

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

Nothing. No constant was fitted to the seed. The two tests keep their limits and seeds, and two more demand the promise on twenty seeds.
Since [turns share sends](bug-a-backlog-of-pages-feeds-itself.md) the first passes again, as much by luck as before, and is not marked.

## Test

`lab/sim/tests/sim/stalls.rs`: `long_messages_that_short_calls_shut_out_do_not_clog_the_port` and `sixty_receivers_behind_one_slow_uplink_all_keep_moving_and_refuse_nothing`, beside those that end in `on_any_seed`.
The two that end in `than_they_once_did` demand the stalls of 416700f, and are expected failures.

    cargo test -p lanebreak-sim --test sim stalls

## Cost

The stalls in the table.

## Review

An independent review checked the tests over twenty seeds, which demanded only the promise. It measured 416700f on the same runs, and added the tests with those limits.
Since then [lost turns are repeated](bug-lost-turns-made-a-message-wait-a-second-round.md) in a silence too. Under `lanebreak sim`, that took the second row from 499 to 363 ms.
The third is mostly the cost of [resuming slow start after marks](bug-early-marks-make-a-message-late.md).

## Since repeated turns go alone

[That fix](bug-lost-turns-made-a-message-wait-a-second-round.md) and others left the four rows at 210, 337, 165 and 141 ms. So the second and fourth are better than at 416700f, and the first and third still worse.
Sixty receivers cannot see each other, and their first 64 KiB each is nearly four times the uplink's buffer. A smaller start would slow every lone message, and was not tried.

The expected failure of sixty receivers now covers only its two aims: an error or a stall of 500 ms fails it. `sixty_receivers_behind_one_slow_uplink_lose_under_a_tenth_of_their_chunks` enforces a mean
of under 20,000 drops on twenty seeds, where there are 12,543.
