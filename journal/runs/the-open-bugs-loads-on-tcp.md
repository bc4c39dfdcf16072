# The open bugs' loads, on kernel TCP

A load fits if TCP ends every call within 1.2 s. These are the loads of the controllers' expected failures in `lab/sim/tests/sim`, before either controller was redesigned.
Each is the worst run that its test left in `FAILED_LOADS`, played once by [`lanebreak fits`](../../docs/testing.md#judging-congestion-control). Loads that are overloads by design were left out, and so was
`bug-lost-call-waits-for-its-retry`, which is too large. Seven more tests left no run, since they demand something other than no error and no stall, or use the swarm.

The machine had ten cores. *Behind* marks a run in which it fell behind by over a millisecond, and *slow hosts* a load whose hosts the lab cannot make as slow as the simulator's.

## TCP carries these, so they are bugs

| Bug | Test | Lanebreak, simulated | TCP's slowest call, ms | |
|---|---|---|---|---|
| `jitter-at-every-port-stalls-messages` | `jitter_at_every_port_stalls_no_burst…` | a stall of 510 ms | 533 | |
| `burst-of-short-messages-waits` | `thousands_of_messages_at_one_instant_all…` | a stall of 785 ms | 1,152 | |
| `half-a-second-of-ambient-delay-sheds-calls` | `long_jitter_that_begins_as_a_server_pauses…` | 4,399 of 14,000 fail | 1,160 | |
| the same | `long_jitter_that_begins_as_the_caller_pauses…_on_any_seed` | 3,328 of 14,000 | 1,086 | |
| `turns-fill-a-very-slow-bottleneck` | `waiting_pages_do_not_fail_calls…` | 3 of 3,750 | 1,063 | |
| `slow-handlers-keep-a-cut-window-small` | `a_window_that_slow_handlers_fill…` | 18,122 of 63,851 | 220 | slow hosts |
| `jitter-beside-a-neighbour-sheds-calls` | `calls_get_through_beside_a_neighbour_amid_jitter…` | 1,013 of 5,339 | 826 | slow hosts |
| `a-neighbours-marks-starve-a-sender-with-jitter` | `…from_a_sender_with_jitter` | 6 of 36,315 | 1,101 | slow hosts |

## TCP does not carry these

| Bug | Test | Lanebreak, simulated | TCP: failed; late | |
|---|---|---|---|---|
| `a-little-loss-sheds-calls-of-several-packets` | `five_percent_of_loss_amid_jitter…` | 11,489 of 12,000 fail | 11,633; 144 | |
| the same | `ten_percent_of_loss…` | 11,436 of 12,000 | 9,049; 871 | |
| `heavy-loss-amid-jitter-passes-for-an-overflow` | `…sheds_no_call_of_a_quieter_caller` | 2,153 of 3,000 | 25; 927 | |
| the same | `heavy_loss_amid_more_jitter…` | 5,043 of 12,000 | 7,290; 1,298 | |
| `a-full-port-shuts-out-a-sender-with-jitter` | `a_sender_with_jitter_keeps_moving…` | 322 of 401, and a stall of 1,270 ms | 361; 10 | |
| `slow-senders-keep-a-fast-one-out` | `a_scout_does_not_cost…_on_any_seed` | 11 of 26 | 11; 10 | |
| the same | `senders_behind_a_slow_uplink_keep_out…` | 1 of 1,084 | 466; 321 | |
| the same | `several_near_senders…` | 43 of 195 | 5; 81 | |
| `a-pressed-host-yields-to-a-neighbours-queue` | `…whose_queue_grows` | 106 of 200 | 167; 4 | |
| the same | `…beside_a_neighbour_at_a_busy_host` | 16 of 33,865 | 78; 41 | behind |
| `a-pressed-host-amid-jitter-stalls-or-fails-calls` | `thousands_of_messages_at_once…` | a stall of 529 ms | 6,533; 719 | behind |
| `half-a-second-of-ambient-delay-sheds-calls` | `a_third_of_a_second_of_jitter…` | 7,427 of 14,000 | 0; 2,644 | behind |
| `a-shrunk-relapse-sheds-steps` | `a_shrunk_relapse_fails_no_call` | 77 of 26,508, and a stall of 1,202 ms | 10,295; 1,611 | behind |

That excuses a refused call, and never a stall. A run that is *behind* needs repeating on a larger machine before it excuses anything.
Three loads of the first table did not fit when the machine was very busy, and did on quiet cores. `steady-pushes-collapse-a-busy-receiver` ran only on the busy machine, so it has no verdict.

Under heavy loss TCP has one connection to each peer for all short calls, so one lost packet holds up the rest. More connections might carry more.

## The bulk lane's loads, again

Each ran once with `lanebreak fits`, on 22 shared cores, near 0c190b18. None fits. The other open bugs of the bulk controller have loads that fail no call, or are overloads by design.

| Test | Calls | Lanebreak, simulated: failed | TCP: failed; late |
|---|---|---|---|
| `a_scout_does_not_cost…_on_any_seed` | 26 | 3 | 10; 14 |
| | 376 | 18 | 7; 153 |
| | 383 | 24 | 0; 190 |
| `several_near_senders…` | 195 | 64 | 13; 77 |
| `senders_behind_a_slow_uplink_keep_out…` | 1,084 | 1 | 692; 213 |
| | 17 | 1 | 1; 4 |
| | 326 | 1 | 161; 94 |
| `a_sender_with_jitter_keeps_moving…`, even at its deep port | 401 | 1 | 305; 38 |

Both bugs stay bugs, and are not limits: `slow-senders-keep-a-fast-one-out` fails bystanders, and `a-full-port-shuts-out-a-sender-with-jitter` stalls messages.
