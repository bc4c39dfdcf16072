# Rival controllers for the bulk lane

## The problem

A controller that follows Swift (fb504c2d) won on its tuning seeds and on real shared ports. But it had over 3,000 errors on held-out seeds, where 694d3396 has 840, and 200 us of jitter left it a fifth of the link.
This entry says why, measures SIRD, and describes the best rival that came of both. 
**That rival is in the history, but not in the tree.** On real processes it tied with the first release's controller as mended at 3cbd6837, and two simulated tests fail with it.

Simulated loads are named as in [the scoreboard](../../docs/testing.md#judging-congestion-control). *Pullers* are eight receivers behind one port of 1 MB, and they are *apart* if they share no memory.
*Sixty* is the load of `sixty_receivers_…` with 300 messages, and *neighbours* is that scenario without ECN. Single loads ran on one or two seeds, so read them for collapses and not for percents.
Up to 32ac0e39 the environment sets each constant, as `K_HOLD=40`.

## Why Swift failed: mostly its scheduler

It ran on 503 ordinary crowds and TCP neighbours, of which half were new to it (`scoreboard crowds tcp-n --times 2`).

| | Failing loads | Errors | Unknown | Stalls | Goodput |
|---|---|---|---|---|---|
| 694d3396 | 15 | 12,086 | 174 | 7 | 1 |
| Swift (228cb439) | 4 | 18,993 | 0 | 2 | 1.04 |
| The last rival (c764d271), which also has cheaper pages | 2 | 2,925 | 0 | 0 | 1.13 |

So it failed fewer loads, and all but six of its errors were in two. Each has thousands of messages at one crowded core.
In `crowds:369` the overloaded receiver took its own silence for short calls filling the link. It then sent 45,000 turns a second, each in a send of its own, and did nothing else.
It had 13,027 errors, and 12,791 and 13,260 under two other control laws. Giving a late host its longer round and its shared sends, silence or not, left 3,079. That step (6276ef17) also changed the law again.
The held-out loads are never named, so we only infer that theirs were of this kind. **A sum of errors is decided by one or two loads. Count failing loads too.**

The law had two faults of its own: slight jitter, and 7% of loss each way, which passed for an overflow (`crowds:242`).

## SIRD

It is at 0cd24b4f, with `K_SIRD=1`: a global bucket of 1.5 BDP, a bucket for each sender that is the lesser of two DCTCP loops, and paced credit. One loop follows marks and losses, and the other the sender's congestion bit.
The constants are from our memory of the paper (NSDI 2025), of which only the opening could be read here. The paper is told its BDP. Ours is the host's best rate times a measured round trip with the time in hosts, and the sender's threshold is 160 KB.

| Simulated | SIRD | The last rival |
|---|---|---|
| One puller at 10 Gbit/s: Gbit/s; short P99, us | 8.8; **560** | 9.15; 870 to 1,530 |
| Busy cores, Gbit/s | **7.6** | 7.3 |
| Pullers at 10 Gbit/s, dropped: sharing counters; apart | 18%; **0** | under 0.1%; 3% |
| Beside four CUBIC streams, Gbit/s | 0.7, and 38 of 48 fail | 6.2 |
| Jitter of 200 us; of 1 ms, Gbit/s | 1.0; 0.3 | 6 to 7.5; 6 |
| 226 quick loads, of which 694d3396 fails 2 | 39 fail, with 10,793 errors | not run |

It is fine in the fabric that it was made for. But a bucket of 1.5 BDP yields to any delay that is not in the BDP, and eight endpoints that each take the link's BDP overflow the port. We did not try dividing it among them.

A first version (d8dbd391) inferred the bit from a grant held for half a round trip. Waking a thread takes that long, so the bit was always on: 107 of 226 loads failed, and real processes got 0.7 Gbit/s.
**Only that flawed version ran on real processes.**

## Telling ambient delay from other receivers' queue

All designs replace Swift's drains by one idea: a host's own queue keeps its link full, so a delay that stays while the host's rate falls is not its own.
That is nearly exact for endpoints that share counters. For receivers that are apart it is not, since one of eight sees just what a lone receiver sees amid jitter.

| Tried | Result |
|---|---|
| No tolerance at all | Pullers apart drop under 0.2%, and neighbours nothing. So all their drops come from tolerating |
| Tolerate twice the delay once the rate is under 0.8 of the best (8eaa56d7) | 12 of 503 loads fail. Turns kept the rate up while the window was at zero, so only scheduled bytes may count |
| The same, with a floor under the window and 16% of loss allowed (25467ceb) | No collapse under jitter, and 15% more goodput than 694d3396, but twice its drops |
| Tolerate four times the jitter while the link is not full (6276ef17) | Slight jitter is cured. But 40 us between two receivers' targets starve one, which then outbids the other: neighbours drop 4% |
| A fixed 300 us for all (cf1bbdc5) | Neighbours drop 6%, for the same reason |
| A target that follows the jitter smoothly (9a5a580c) | Neighbours drop nothing, but jitter of 500 us leaves 3 Gbit/s |
| **Add four packets a round even over the target, as in Vegas; and believe a slight delay only if it is noisy** (68e47815) | Kept. Unequal targets now give unequal shares, and starve nobody |
| The median of three delays, for the lesser of two (7f92971c) | Fairer in the simulator. On real processes, in one run each: 8.77 Gbit/s for 8.95, and on busy cores 5.8 for 6.2 |
| After an overflow all aim at half of its delay (06b6ffab) | Pullers apart still drop 5%, and a lone receiver on crowded cores loses a quarter |

Not built: drains at common times of the wall clock. They would end the outbidding, but only where clocks agree within a millisecond.

We had guessed that a better test for ambient delay was the crux. Much of the harm was **unfairness**: a starved receiver ran short of time, and then tolerated everything.
Receivers that are apart still outbid each other in most runs, and then behave like TCP.

## The last rival

It was measured at ad195c21, and ends at 26e99fbd. Its rules are G3, G6 and B in their `docs/protocol.md`: 2,080 words with the rest of G3 to G8. The controller has 921 lines and 38 named constants, and 75 with the scheduler. The aims were 1,000 words and 45.

| Each part turned off alone | With | Without |
|---|---|---|
| The increase over the target: neighbours dropped | 0 | 6.9% |
| Noise as evidence: Gbit/s amid jitter of 300 us | 7.2 | 3.6 |
| A lasting long delay as evidence: errors in `crowds:127` | 0 | 36 |
| Allowing three times the rate of single losses: errors in `crowds:242` | 0 | 103 |
| Loss beside marks is never random: sixty dropped | 8% | 17% |
| Slow growth for 48 round trips after an overflow: pullers apart dropped | 2.9% | 10.9% |
| But not while time is short and loss is light: Gbit/s beside CUBIC, on crowded cores | 5.1 | 1.7, and 23 errors |
| Cutting credit that only waits in hosts: the stall of `crowds:105` | 372 ms | 771 ms |
| The scout: a near sender's message | comes | fails |

With no trial for a deferred message while the others are delayed (c764d271), `a_message_that_cannot_fit_…` fails none of 17 calls, for up to 13.
**Five parts showed no worth** on the few loads that we tried: the floor, withdrawing a futile tolerance, believing more while time is short, timed slots, and late turns. Without the floor the 503 loads read the same, and one scout test fails a call.

| Held-out ordinary loads, 684 | Failing | Errors | Unknown | Stalls | Drops | Gbit/s | Step P99, ms | TCP's Gbit/s |
|---|---|---|---|---|---|---|---|---|
| 694d3396 | 7 | 840 | 224 | 0 | 1,803,907 | 2.01 | 8.6 | 1.87 |
| 3d6903ea | 6 | 648 | 225 | 1 | 1,918,000 | 2.17 | 8.7 | 1.61 |
| ad195c21 | 5 | 502 | 222 | 0 | 1,934,670 | 2.18 | 8.7 | 1.62 |

The last two have the same controller, and differ only in other code. So "no worse" is within chance.

On real processes it ran by `lanebreak figures NAME --quick`, on 32 idle EPYC cores: three runs, and one of `tcp-dscp`. No call failed unless the row says so. **Bold** misses its must.

| | The rival | TCP |
|---|---|---|
| `default`: Gbit/s; step P99, ms | 8.6 to 8.8; **1.6 to 1.9** | 9.3; 3.1 |
| `fifo` | 8.8; 1.6 to 2.1 | 9.3; 10.7 |
| `neighbour` and `neighbour-fifo`: Gbit/s; left for CUBIC | 5.14 to 5.27; 4.1 | 6.5 to 6.9; 2.6 |
| `busy-shards`, Gbit/s | **5.8 to 5.9** | 7.4 |
| `pullers-2`, rate known or not: dropped; step P99; Gbit/s | 0; 1.8 to 2.5; 1.80 | 4%; 21; 1.82 |
| `pullers-10`, likewise | up to 0.13%; 1.5 to 2.0; 9.05 | 3.6%; 10 to 15; 9.15 |
| `pullers-25` | 0.13 to 0.38%; 1.5 to 1.8; 22.1 | 0.6%; 21; 22.0 |
| `pullers-2-apart` | **3.5 to 5.6%**; 5 to 16 | 3.9%; 25 |
| `pullers-10-apart` | 2.8 to 3.2%; 2 | 3.4%; 10 |
| `pages-10`: Gbit/s; step P99 | 8.2; 7 | 8.3; 44 |
| `pages-3`, `starve-plain`: failed | 0 | 0 |
| `starve-tuned`: failed | **2,572 to 5,945** | 0 |

Its rate beside CUBIC is just what keeps time from being short, so that margin is thin. In a trace of an earlier draft, `starve-tuned` had no queue and no loss, and credit waited 1 to 4 ms in hosts. We did not find why.
Not run: `quota`, `relapse`, `thrice`, the other rows at 25 Gbit/s, anything faster on real processes, and the tests on the real clock.

It is worse than 694d3396 in four ways. Late threads drop three times as much. TCP neighbours get 13% less. Jitter of 300 us with 1% of loss leaves it about a third of the old goodput (`crowds:163`, `crowds:221`).
And some loads beside TCP take twice as long, since it pushes only when time is short. Sixty receivers without ECN lose 22%, which was not compared.

## The decision

The two finalists ran in turn on 32 idle cores, twice each.

| | The mended controller (3cbd6837) | The rival (ad195c21) |
|---|---|---|
| `neighbour`, Gbit/s | 5.07, 5.2 | 5.03, 5.27 |
| `busy-shards`, Gbit/s (TCP: 7.2) | 5.58, 6.15 | 5.94, 6.07 |
| Dropped in `pullers-2`; `pullers-10-known`; `pullers-25` | 0; 0.42%; 0.11% | 0; 0.1%; 0.25% |
| `pullers-2-apart`: dropped; step P99, ms (TCP: 4.1%; 27) | 2.9%; 78, 82 | 4.9 to 6.1%; 17, 76 |
| `starve-tuned`, failed | 0, 9,854 | 0, 896 |
| `pages-10`, the median page in ms | 160 | 18 |
| `fifo`, step P99 in ms | 2.1 to 2.6 | 1.9 to 2.0 |
| Held out: errors; unknown; stalls | 253; 254; 1 | 502; 222; 0 |

The rival was to land only if it met more rows with no failing test. It met no more, and two of the simulator's 173 tests fail with its last code:

- `jitter_at_every_port_stalls_no_message` has a stall of 634 ms. That shows on one of 24 draws, and on none with the old controller. It was not traced.
- `the_first_shard_of_a_plain_host_pays_for_cold_pages` wants the first shard 1 ms slower than the second. It takes 14.6 ms for the old 16.3, and the second 14.5.

Two changes came after ad195c21, and neither ran held out or on real processes. A host's endpoints divide the increase among them (a30e7b67).
And each futile tolerance makes the next test rarer (e57097dd), so that no seed of twelve fails a call behind 20 Mbit/s, for six.

Worth taking from it: turns that stay late at a host that is behind; the allowance for random loss by single losses; the increase over the target; and leaving a deferred message to the scout.
To take it up whole: `git checkout 26e99fbd -- crates/proto/src/bulk/{control,scheduler,fairness.rs}`, with its three small changes to `sender.rs`.
