# The crossed test

Millions of random calls under faults had missed [the bugs of second tries](../decisions/a-loan-has-one-owner.md). This test makes each mix of features on purpose, and strikes at a chosen byte.

| | Real endpoints | The protocol alone |
|---|---|---|
| Where | `crates/lanebreak/tests/crossed` | `crates/proto/src/tests/crossed.rs` |
| Clock | Real, since services, names, loans and TCP have threads | Virtual |
| Mixes | 189,000 | 1,728, each at up to eight packets |
| In every run of the tests | 93 cases | All mixes |

    FIRST_SEED=1000 RUN_SECONDS=3600 cargo test -p lanebreak --test crossed further_seeds -- --ignored --nocapture

## On 0e476101

| Cases | Failed | How |
|---|---|---|
| A restart amid the response, by kind of buffer and size | 5 of 30 | 64 bytes of the first try |
| A call into its own request, by moment | 4 of 14 | Three handlers got an overwritten request, and one response had 64 stale bytes |
| A death, by moment | 8 of 14 | The call timed out |
| Seeds 0 to 34 | 0 of 35 | |
| The protocol alone | None | Those bugs lay above it |

## On the mended code

Nothing failed.

| Code | First seed | Seconds | Cases | Met their fault | Succeeded after several runs | Had pages |
|---|---|---|---|---|---|---|
| With the loans mended | 1,000 | 150 | 974 | 910 | 223 | 14 |
| And the first design of the caller's queues | 10,000 | 1,380 | 8,648 | 8,051 | 1,951 | 131 |
| And the chosen design | 20,000 | 240 | 1,456 | 1,336 | 307 | 23 |
| With the second fixes to TCP, eight copies side by side | 30,000, and every 25,000 on | 3,680 | 23,256 | 21,685 | 5,165 | 343 |

The protocol alone held for 6,101 further seeds, in 120 s.

## What it leaves out

Certificates, and so a name's second try. Cancellation. A successor that has its predecessor's watermarks, except on the virtual clock. The servers share the caller's process, behind a relay that stages their faults.
