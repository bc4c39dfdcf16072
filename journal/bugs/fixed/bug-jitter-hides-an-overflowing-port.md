# Jitter hides an overflowing port, and its calls end unknown

**Fixed** by [the windows that replaced the one described below](../../decisions/a-window-for-each-peer.md). Lost packets are counted, and a peer's window also shrinks while its repairs fall behind. Its tests are no longer expected failures.

Found as: reading the code

## How it showed

Nine callers offer a port three times what it carries. It holds 4 ms, and their own ports have 3 ms of jitter. About 24,000 of 32,000 calls end *unknown*, where they could have been shed, and calls stall for 1.9 s.
With 1 ms of jitter one seed in sixty does that, both before and after [the fix for ambient delay](bug-ambient-delay-shuts-the-window.md).

## Cause

A loss counted only if what got through had queued for longer than jitter explains (rule R6). This buffer is shorter than that, so about one loss in ten counted, and the window grew.
In the end nothing that was sent to the port got an answer, and the window heard only from the other peers.

## What was tried

Kept: repairs keep up with a link that is merely lossy, and fall behind at a port that overflows. So when most of a peer's answers show the loss of a call that left over 50 ms ago, and are slower than half of what jitter explains, only that half counts as jitter for the next 500 ms.

**That mends nearly all of it.** Calls that end unknown, of 42,000 on each seed:

| Jitter | Before, the mean of 8 seeds | Now, the mean of 60 | The worst of those |
|---|---|---|---|
| 2 ms | 20,405 | 126 | 2,194. No other has over 1,000 |
| 3 ms | 24,020 | 35 | 263 |
| 6 ms | 21,795 | 39 | 152 |

That seed and [a few others](#review) keep the bug open. They have not been traced.

A trial of the loss by a cut was tried in two forms. Old losses go on showing long after a cut, so it took most overflows for lossy links, and some lossy links for overflows.

## Test

In `lab/sim/tests/sim/fitting.rs`. One has its old load and limit, and the other is marked, for that seed.

    cargo test -p lanebreak-sim --test sim an_overflowing_port

## Cost

[A link that loses a quarter of its packets amid jitter can pass for an overflow](bug-heavy-loss-amid-jitter-passes-for-an-overflow.md).

## Review

An independent review found that the first form of this fix left thousands unknown on about one seed in twenty: the slowest answers, which show the overflow best, counted against it. They now count for it.
That form also put only 250 µs down to jitter, which nearly every answer over a lossy link exceeds. With 30% of loss each way and 3 ms of jitter, it failed 29,570 of 96,000 calls on eight seeds where none had failed. Now 512 of 720,000 fail, on one seed of sixty.
On real processes (`lanebreak lab --warm`), one run of the test's load left 50 calls unknown, and the old code 24,064.

A second independent review checked that change (3f8a63d5) on forty new seeds, and it holds. Its test of heavy loss fails without it. With 30% of loss and 3 ms of jitter 168 calls fail, for 132,890 without it, and at 2 ms the port leaves 4,433 unknown, for 22,225.
But what remains is worse than the table says: of 51 seeds, three leave over 1,000 calls unknown at 2 ms, and one at 3 ms. Seed 7 leaves 10,566 and 3,184.

A later review found two loads in which it still shows on each of sixteen seeds, amid 3 ms of jitter. Where nine servers overflow their caller's port with responses of 4 KB, 85% of the calls end unknown; with one such server none does.
Where requests overflow a port whose link also loses 25% each way, 66% do. The first was not traced, and is an expected failure, `jitter_does_not_hide_a_port_that_responses_overflow`. It is probably [the bug of calls of over 2 KB](bug-an-overload-of-calls-of-over-2-kb-is-not-shed.md), since a cure for that mends it too.

## A link that loses a quarter of its packets

This is an expected failure too, `heavy_loss_both_ways_does_not_hide_an_overflowing_port`. One caller was traced. Its window does bind, within half a second. But more calls are overdue than there are tokens, and the earliest deadline goes first (rule R5).
So about 1.9 s later each retry goes to a call that ends before the answer comes. Such an answer earns no token and shows the window no loss. The window then hears only clean answers, and opens again.

Two changes were built. Calls that end unknown, of 336,000 on eight new seeds:

| Jitter | As it is | A call that was held for 250 ms gets no retry with under two round trips left | Amid heavy loss, silent peers that wait for a token count as starved (R6) | Both |
|---|---|---|---|---|
| none | 12,247 | 9,419 | 10,769 | 6,532 |
| 1 ms | 141,731 | 30,377 | 45,089 | 25,160 |
| 3 ms | 230,190 | 132,645 | 137,234 | 66,350 |
| 6 ms | 187,319 | 141,669 | 137,785 | 91,727 |

A margin of four or eight round trips does no better than two. **Neither was kept.** Together they still leave a fifth of the calls unknown at 3 ms, and harm idle links that are merely lossy. There they fail 3,484 of 36,000 calls with 30% of loss and 3 ms of jitter,
and 1,209 with 20% and 10 ms, where none fails now. The first alone spares those, and changes 115 overloads by under 1% in all. But it leaves two fifths unknown, and it was not tried after outages, where a round trip that is long out of date could withhold retries that would succeed.

## Measured again

An independent review listed this as journal-32. At d84114cc, with 2 ms of jitter, none of seeds 1 to 100 leaves more than 6 calls unknown.
