# The congestion windows on the new lane

These are the figures for [windows beside gates](../decisions/windows-beside-gates.md). All but the last section are from the simulator.

## The scoreboard

**Only the quick set of held-out seeds was run**, once, at fb062b9f: 160 ordinary loads. It has more errors and unknown outcomes than the old lane, though fewer failing loads and bystanders.

| | Old lane | fb062b9f |
|---|---|---|
| Failing loads | 11 | 9 |
| Errors | 61 | 411, of which `recovery` has 410 |
| Bystanders | 4,348 | 3,110 |
| Unknown outcomes | 14,154 | 14,718 |

The next table is the quick set of tuning seeds, for ordinary loads, on the first port. Later rules changed it, and it was not run again.

| | bcfcbf23 | First port |
|---|---|---|
| Failing loads | 9 | 8 |
| Errors, with bystanders | 9,983 | 9,258 |
| Unknown outcomes | 15,424 | 15,612 |

Three loads of the full tuning set stayed worse through all later builds:

| Errors | bcfcbf23 | Range over builds |
|---|---|---|
| `recovery/deep-burst` | 533 | 1,108 to 2,232 |
| `recovery/shallow-800` | 555 | 1,182 to 2,116 |
| `meshes:15` | 0 | 539 to 1,565 |

## The built-in scenarios

Goodput is a point lower in most, probably since headers are larger. The P99 of short calls beside steps is 9 to 15% longer.

| | Before | After |
|---|---|---|
| `steps-path-loss`, P99 of a step | 2,957 µs | 4,270 µs |
| `steps-path-cut`, the same | 1,852 µs | 2,306 µs |
| `backlog`, P99 of short calls | 6.2 ms | 11.4 ms |
| `saturate`, the same | 48.6 ms | 59.1 ms |
| `machines-main`, the same | 5.2 ms | 6.1 ms |
| `machines-main`, P99 of a step | 8.1 ms | 6.9 ms |
| `relapse`, errors | 34 | 50 |
| `rack-loss`, errors | 2 | 5 |
| `crash`, errors | 224 | 0 |
| `steps-kill`, errors | 7 | 3 |

`scenarios::short_calls_stay_fast_in_an_incast_at_plain_hosts` passes by luck. About a quarter of 24 seeds exceed its bound of 15, on both lanes. The means are 12.1 now and 11.6 at bcfcbf23.

## Real processes

**They got worse.** [The cause](../decisions/a-pass-finishes-what-it-starts.md) was found later. At c8e8e937, a mesh of 48 at twice its capacity keeps 21 to 50% of its peak, where [the gates alone](overload-on-the-new-lane.md) kept 68 to 71%. Tens of thousands of calls are left unknown.
A saturated mesh does 1.05 to 1.21 times what TCP does, where it did 1.31.

On a busy machine, runs with the windows switched off still left 15,000 unknown, for 22,000 to 29,000 with them. Those runs were noisy. The cost of a warm call was not measured.
