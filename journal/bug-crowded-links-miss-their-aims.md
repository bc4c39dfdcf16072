# On two crowded links, stalls and drops are over what their tests aim at

Found as: reading the code

Status: open

## How it showed

Two simulated tests passed only on their own seed: long messages that short calls shut out, and sixty receivers behind one slow uplink. When sessions
got [unguessable names](bug-a-member-answered-for-another-host.md), which set the phases of polls, that luck ended. No call fails, and no promise is broken.

| Longest stall on seeds 1 to 20 | Aim | At 416700f | With the new names |
|---|---|---|---|
| Shut out | 250 and 400 ms | 426 ms | 397 ms |
| Sixty receivers | 100 ms | 188 ms | 235 ms |

## Cause

Fairness grants overbook the port in the first. In the second, the receivers' first windows overflow the uplink, and each lost fairness grant costs 47 ms.

## What was tried

Nothing. No constant was fitted to the seed. The two tests keep their limits and seeds, and two more demand the promise on twenty seeds.
Since [turns share sends](bug-a-backlog-of-pages-feeds-itself.md) the first passes again, as much by luck as before, and is not marked.

## Test

`lab/sim/tests/sim/stalls.rs`: `long_messages_that_short_calls_shut_out_do_not_clog_the_port` and `sixty_receivers_behind_one_slow_uplink_all_keep_moving_and_refuse_nothing`, beside those that end in `on_any_seed`.

    cargo test -p lanebreak-sim --test sim stalls

## Cost

None.
