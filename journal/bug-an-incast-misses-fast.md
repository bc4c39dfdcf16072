# The short calls of `incast` miss Fast on plain hosts, and without priority queues

Found as: W3, by [the last audit](the-last-audit.md#by-hand)

Status: open

## How it showed

`lanebreak sim incast` prints "Fast missed" (P4). No call fails. The flood P99 over the lone median, where the promise is under 10:

| Options | Seed 1 | Other seeds |
|---|---|---|
| None | 13.2 | 12.3, 12.3 |
| `--no-priorities` | 11.6 | |
| `--hosts tuned` | 1.6 | |
| `--hosts tuned --no-priorities` | 11.1 | 11.4 |
| The same with `--warm` | 5.6 | |

Real processes keep it on a calm machine: the audit's own incast had 2.7 and 2.9. But `lanebreak lab incast` [has missed it](what-the-first-fixes-cost.md) now and then, and does [where a hypervisor takes the cores](../docs/performance.md#where-it-is-still-worse).
The guides gave these as conditions of the promise, which has none, and no bug listed them.

## Cause

On plain hosts it is not the incast. In the first round the ratio is 12.5 with the shards, 14.4 without them, 13.1 with sixteen cores, and 9.4 with half of the 45,000 short calls a second.
So the tail is the hosts' own, under short calls alone. Whether the library or the simulator's model of late threads makes it was not traced.

Without priority queues a short call waits behind the granted bytes at the port, which peak at 169 KB, or 109 KB if sessions were open.

## What was tried

No fix. It was only narrowed down, as above.

## Test

`short_calls_stay_fast_in_an_incast_at_plain_hosts` in `lab/sim/tests/sim/scenarios.rs` is an expected failure, and its twin for tuned hosts passes. They play only the start of the first wave, in which tuned hosts without priorities keep the promise. So that case has only its command.

    cargo test -p lanebreak-sim --test sim stay_fast
