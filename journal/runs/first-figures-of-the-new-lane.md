# First figures of the new lane

[The new lane](../decisions/the-new-lane.md) at 11b64f17, with a key and watermark files, beside the old lane and TCP at that commit. It has no gates and no long messages yet, so these figures flatter it somewhat. Nothing has been tuned. Its driver was a thin one for Tokio alone, which [the endpoint's own](../decisions/the-driver-of-bundles.md) has since replaced.

On a virtual machine with 32 idle cores (AMD EPYC), three runs of 1.5 s each:

```sh
unshare -Ur lanebreak mesh LOAD --transport bundles,lanebreak,tcp --milliseconds 1500
```

Each figure is a ratio to plain TCP in the same run: the median, and then the range. No call failed or ended late in any run.

| Load | Measure | New lane | Old lane | Target |
|---|---|---|---|---|
| `saturated` | Calls a second | **1.41** (1.35 to 1.48) | 0.72 (0.57 to 0.74) | 1.6 |
| `saturated --owners` | Calls a second | **1.65** (1.21 to 1.73) | | 2.0 |
| `busy` | CPU a call | **0.97** (0.96 to 0.98) | 1.21 (1.20 to 1.21) | 0.85 |
| | Step P99 | 1.12 (0.97 to 1.12) | 1.78 (1.61 to 1.98) | 1.0 |
| `busy --owners=1` | CPU a call | **0.62** (0.61 to 0.62) | | 0.65 |
| `crowded` | CPU a call | 1.21 (1.12 to 1.28) | 1.48 (1.46 to 1.72) | 1.2 |
| | Step P99 | 1.42 (0.94 to 1.57) | 2.10 (1.64 to 3.17) | 1.0 |
| `sparse` | CPU a call | 1.19 (1.14 to 1.19) | 1.23 (1.23 to 1.24) | 1.0 |
| `sparse --owners=1` | CPU a call | 0.75 (0.74 to 0.77) | | 0.8 |
| `hot` | Step P99 | 1.06 (0.56 to 1.06) | not run | 1.0 |

**Owners help TCP as much when the load is light.** Against TCP with owners, the new lane's CPU a call is 0.96 in `busy` and 1.02 in `sparse`. Its saturated rate is 1.61 of that TCP's. One owner also doubles `busy`'s P99, since it uses one core of two.

## What was tried

One switch at a time, in three runs of 1.2 s. The host was noisier then, so only the CPU for a call is given: the median, in microseconds.

| | `saturated` | `busy` | `sparse` |
|---|---|---|---|
| TCP | 9.0 | 20.7 | 48.1 |
| As built: a shard for each of two workers | 8.1 | 20.1 | 53.9 |
| **One shard** | **6.8** | **19.0** | **47.3** |
| The sending task does not let others run first | 9.2 | 20.3 | 53.7 |
| It uses Tokio's `yield_now` | 8.0 | 20.1 | 54.5 |
| No arrival stamps | 7.1 | 20.5 | 54.5 |

- **A second shard on a multi-threaded runtime costs 6 to 19%.** Its tasks are tied to no core, so it seems only to halve each read and send. So an endpoint should begin with one shard, and add more only as it nears a core's worth.
- The row without stamps is within the noise: as built, `saturated` took 6.5 to 8.6 us over the two benchmarks.
- A wrong guess: that going to the back of the queue would cost a wake-up of the other worker when the load is light. It does not show.

A profile of `saturated --owners` on another, busy machine has 34% in the kernel, 14% in the cipher, 7% in the allocator and 6% in copies. A bundle's requests and each block of answers are still allocated, and not pooled.
