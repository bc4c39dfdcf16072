# An overloaded receiver that does not know its link's rate finishes less than fits

Found as: W5

Kind: Calls that fail though their load fits

Users see: An overloaded receiver that does not know its link's rate, or is told too high a rate, finishes fewer long messages than the link could carry: typically 4 where 5 fit. Hosts that poll on crowded cores finish about half of what fits, and a quarter at worst.

## How it showed

`lab/blackbox/run.py tuned-overload` finished under 85% of what fitted in 4 floods of 10, and 5 of 8 at worst. In the simulator, 7 of 40 floods finish 4 shards where 5 fit, or 5 where 6 do.
The older figure, half of what fits, did not show there.
In [a later audit](../../runs/audit-after-the-second-fixes.md#the-black-box) it was 3 floods of 10, and 7 of 10 with plain hosts, which finished 80% at worst.
In [the last audit](../../runs/the-last-audit.md#each-layer-of-the-black-box), with tuned hosts on six cores, it was all 30 floods. They finished 54% of what fitted by the gauge, and 2 of 8 at worst. What the relay carried in those was not looked at.

## Cause

Traced in simulation: the link is full throughout, and the measured rate is right. But of the 44 MB that fit, the turns of 35 deferred messages take 2 MB, and the trial of one of them up to 1 MB.
Where five or six shards fit, losing one is already under 85%. On average 38.4 MB finish.

**In the black box the cause is another: during a flood the relay carries less than it gauged.** In the audit's twenty floods it carried 75 to 110% of what fitted by the gauge, and at most 1.2 shards' worth
went to messages that never finished. Most of that is the one under way when time ran out. In one traced flood turns took 0.04, and no message waited for memory.

| `overload`, 15 floods each, in turn, on seven cores of a busy machine | Under 85% | Fitted | Carried | Finished | The relay's thread ran for |
|---|---|---|---|---|---|
| 416700f | 6 | 390 | 366 | 336 | 97% of each flood or more |
| 7f65a92 | 3 | 364 | 348 | 336 | 97% or more |

So the link is full, and this is no regression: [the rule was never reliably kept](../../decisions/what-bulk-needs.md#floods-with-no-stated-rate), and 97% of what is carried now finishes, where 92% did.
The relay is one thread, and its gauge read from 17 to 31 shards within a minute. Its profile is much the same in a flood as while gauging, so why it is slower then was not found.
In `tuned-overload` on those cores, where hosts spin, it waited for a core for 25 to 33% of each flood, with both commits.

`tuned-overload` was looked at again on five cores of a crowded machine. Its hosts have five express threads that spin, and those took about four of the cores. The relay's busiest thread waited for a core for longer than it ran.

| `tuned-overload` | Floods | Fitted | Carried | Finished |
|---|---|---|---|---|
| Seed 261 | 7 | 40 | 26 | 21 |
| Seed 262 | 5 | 22 | 20 | 17 |
| Seed 263, with `Polling::Forever` taken out of its hosts | 12 | 159 | 145 | 136 |

So there only four to seven shards fit, and the relay can carry a third less than that. No flood wasted more than 1.2 shards, mostly on the one under way when time ran out, but that is a fifth of so few.
Without the spinning, 6 floods of the 12 still finish under 85%, and 71% at worst. Whether other grants would get more through a relay that waits for a core was not found. `overload` kept the rule in all 7 floods of seed 261.

`stated-overload` misses the rule too, in up to 7 floods of 10, since the relay is then slower than the stated 2 Gbit/s.
In one run of that and one of `overload`, at d6b6849f, the relay's thread ran for over 90% of the floods, and mostly 98%. So the receiver keeps that link full, with or without a stated rate.

## What was tried

An independent review gave more deferred flows credit, and fewer finished on busy hosts. [The part that random loss caused](../fixed/bug-loss-amid-jitter-refuses-pulls-that-fit.md) is mended.

| Tried, on 200 floods of which 35 finish too few | Then | Why it was not kept |
|---|---|---|
| A deferred message gets a turn every 200 ms | 26 | |
| A trial rests while its own chunks meet a queue | 33 | Hardly a gain |
| Both | 16 | Loads that fit are deferred at times too. Five tests failed, among them three of the aim of 100 ms, and one of a call that only turns can carry |

Most of those 16 need 97% or more of what the link carries, with a plan that is right from the first millisecond.

The second attempt did both only while more bytes are deferred than are on time, and some of them for 94 ms. Turns were then spaced to take a hundredth of the link, at most 200 ms apart.

| Floods that finish under 85% | As it is | The trial rests | Rarer turns | Both |
|---|---|---|---|---|
| Simulated, 400 on new seeds | 74 | 69 | 46 | 28, or 47 with turns at most 94 ms apart |
| Such floods under `lanebreak lab`, 20 | 2 | 2 | | 0 |
| The black box's `overload`, 15 | 3 | | | 6 |

A draft of it failed no simulated test but the snapshot of figures. It was not kept: it closes neither case, and a message that waits would no longer get the packet every 50 ms that [the promises](../../../docs/promises.md) speak of.
Two ideas were not tried. Refusing sooner would be a refusal without proof, which [was given up](../../decisions/refusals-only-on-proof.md). A turn of one byte needs a new kind of grant.

On a link whose rate is steady, real processes keep the rule. Three floods of 80 messages of 4 MB at 0.5 Gbit/s finished 77 on the kernel's rack and 75 on the process rack, where about 84 fit. 694d3396 finished 78 on the first.
Six of the test's 40 floods still finish one too few, of five or six. Fairness grants every 50 ms take about 4% of such a link, so the two promises conflict there.

## Test

An expected failure in `lab/sim/tests/sim/overload.rs`.

    cargo test -p lanebreak-sim --test sim a_receiver_with_no_stated_rate

## Cost

None yet.

## A later attempt

While most messages were deferred, only the best flow got credit, and no deferred one had a trial. Of the test's 40 floods, 7 then finished too few, for 6. With the best two flows it was 6. Neither was kept.
