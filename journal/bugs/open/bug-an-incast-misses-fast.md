# The short calls of `incast` miss Fast on plain hosts, and without priority queues

Found as: W3, by [the last audit](../../runs/the-last-audit.md#by-hand)

Kind: Waits of over 500 ms, and queues

Users see: Short calls can miss promise 4 where threads wait for a core, or the switch has no priority queues. On a loaded machine their P99 has reached 18 times the unloaded round trip with priorities, and 28 times without. In the simulated `incast`, where one wake-up in a thousand takes up to 4 ms, it is 11 to 14 times, unless the hosts poll and have priorities or open sessions.

## How it showed

`lanebreak sim incast` prints "Fast missed" (P4). No call fails. The flood P99 over the lone median, where the promise is under 10:

| Options | Seed 1 | Other seeds |
|---|---|---|
| None | 13.2 | 12.3, 12.3 |
| `--no-priorities` | 11.6 | |
| `--hosts tuned` | 1.6 | |
| `--hosts tuned --no-priorities` | 11.1 | 11.4 |
| The same with `--warm` | 5.6 | |

It is no regression. With `--stand-ins`, 416700f has 14.3 and 11.6 on seeds 1 and 2, where the code now has 12.9 and 11.0. On tuned hosts without priorities both have 11.1.

Real processes keep it on a calm machine: the audit's own incast had 2.7 and 2.9. But `lanebreak lab incast` [has missed it](../../runs/what-the-first-fixes-cost.md) now and then, and does [where a hypervisor takes the cores](../../../docs/performance.md#where-lanebreak-loses).
The guides gave these as conditions of the promise, which has none, and no bug listed them.

[A later audit](../../runs/the-audit-of-the-second-release.md#fast) missed it in both of its runs, on real processes with priorities, at up to 17.7 times, while other scenes loaded the machine. Without priorities, its scene `fifo` has had from 7.6 to 28 times.

## Cause

On plain hosts it is not the incast. In the first round the ratio is 12.5 with the shards, 14.4 without them, 13.1 with sixteen cores, and 9.4 with half of the 45,000 short calls a second.
So the tail is the hosts' own, under short calls alone.

**The simulator's slowest wakings make it.** One waking in a thousand takes 0.73 to 4 ms, as in [the worst runs that were measured](../../decisions/late-hosts.md). The server's worker sleeps whenever it is out of work, and while it wakes no other is roused, so every request that arrives meanwhile waits too.
On seed 1, 1.4% of the short calls take over 1.5 ms. Of those 7,243, 7,046 spend most of that time between their issue and their handler, and they start in only 256 clumps.

Without priority queues a short call waits behind the granted bytes at the port, which peak at 169 KB, or 109 KB if sessions were open.

## What was tried

Each change was built in the simulator, and run on seeds 1 to 3 with `--stand-ins`:

| Plain hosts | Flood P99, us | Lone median, us | Ratio |
|---|---|---|---|
| As it is | 1,644 to 2,008 | 147 to 155 | 11.0 to 13.7 |
| No waking takes over 730 us | 652 to 673 | 147 to 149 | 4.4 to 4.6 |
| None takes over 400 us, as in the calm runs | 461 to 468 | 146 to 147 | 3.2 |
| A worker that has served a request polls for 200 us, as one that has made a call does | 1,138 to 1,298 | 82 to 85 | 13.5 to 15.8 |

Shorter wakings keep the promise, and come near the real processes on a calm machine. **They were not kept**, since they mend only the model: the slow wakings were measured, and real runs miss Fast where cores are taken away.
Polling was not kept either. It shortens the median more than the tail, so the promise is missed by more, and it costs 14% more processor time. It was not built in the library.

Nothing was built for tuned hosts without priority queues, whose threads are never late.

## Beside a bare UDP echo

One process on two cores pulled 2 MB from each of 50 on two others, through an HTB port of 1 Gbit/s with priorities, and made 600 short calls a second to them. A blocking UDP echo of 700 bytes ran meanwhile, on the same cores and through the same port.
The machine's other cores were compiling, and its hypervisor took 4 to 9% of the time. These are three runs, in microseconds:

| | Quiet median | Quiet P99 | Flood P99 | Flood P99 over quiet median |
|---|---|---|---|---|
| Short calls | 382, 447, 441 | 3,718, 3,996, 3,566 | 8,116, 8,396, 8,339 | 21, 19, 19 |
| The echo | 133, 45, 46 | 1,699, 397, 228 | 3,337, 1,480, 2,482 | 25, 33, 54 |

So on such cores even the echo misses the promise. But its tail is only 18 to 41% of ours, so up to 5 to 7 ms belong to the library and its runtime. That is an upper bound, since the echo has one warm server and the calls have fifty.

## Test

`short_calls_stay_fast_in_an_incast_at_plain_hosts` in `lab/sim/tests/sim/scenarios.rs` is an expected failure, also without priorities, and its twin for tuned hosts passes. They play only the start of the first wave, in which tuned hosts without priorities keep the promise. So that case has only its command.

    cargo test -p lanebreak-sim --test sim stay_fast

## A later attempt

In the simulator's model of a host, the background thread took over a neglected socket after 200 us. The ratios of the two expected failures were then 16 to 17, for 12 to 18.
With that thread's tick at 250 us too, they were 14 to 20. So nothing was built in the library.
