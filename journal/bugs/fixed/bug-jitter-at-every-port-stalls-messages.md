# Jitter at every port stalls messages for up to a second

**Fixed** by [the windows that replaced the one described below](../../decisions/a-window-for-each-peer.md). The target is longer than ordinary jitter, and no delay holds a window below its usual rate. Its tests are no longer expected failures.

Found as: an independent review

## How it showed

Of the simulated seeds `30000000..30000040`, two have a stall of over 500 ms: 961 ms in 30000003, and 633 ms in 30000013. Both have about 25 ms of jitter at every port. No call fails.
Both loads fit: in the lab, `tcp-dscp` ended every call of theirs within 0.62 s. Before [the fix for ambient delay](bug-ambient-delay-shuts-the-window.md) they stalled for 1,709 and 878 ms, and seven of the forty seeds had an error or such a stall.

**Those two are mended.** But of the 200 seeds from 30000500, two still stall: 598 ms in 30000576, and 748 ms in 30000673. Before the fixes they had 735 and 696. No call fails.

## Cause

Both stalls were waits for the caller's window, and neither was the bulk lane's.

- In the first seed, requests were repeated as the jitter began, and so were the heads of their long responses. Each copy counted as a repair, though the head was already whole. Two such among sixteen answers brought the short target, and a window of one.
- In the second, the target grew with the backlog's wait, and stopped the cut just above a quarter. So the trial found nothing, and the window grew by one a round trip.

In the two that are left, a caller with few calls is cut to a window of 1 to 3 by answers that are only a little late, and then makes a burst of calls. With so few answers, `alpha` and the trial both take half a second.

## What was tried

A copy of a head that is whole is no repair (rule R5). And [a delay that wavers is believed without a cut](bug-half-a-second-of-ambient-delay-sheds-calls.md#what-was-tried), once calls have waited for two round trips.
The longest stall of the forty seeds is now under 400 ms.

For the rest: growing while `alpha` is high, and sparing a window of under eight tries while the delay is under twice the target, both only if nothing has been lost. Together they leave 451 and 458 ms, but each alone leaves one seed over 800 ms,
and the second alone left seven times as many calls unknown where twenty callers overload a port. That looks like chance, so neither was kept.

## Test

In `lab/sim/tests/sim/fitting.rs`, with its old seeds and limit. The two later seeds are an expected failure.

    cargo test -p lanebreak-sim --test sim jitter_at_every_port_stalls_no

## Cost

With all of the window's fixes, two rows of the table of scenarios moved. The goodput of `uplink-path-cut` reads 15%, for 16%. `chaos` has one error fewer, and a peak of 159 KB, for 157.

## Review

An independent review saw the test fail without the fix. Of [145 more seeds](../../runs/a-thousand-generated-loads.md) of that range, none has an error or a stall of 500 ms.

Four of [a later thousand loads](../../runs/a-thousand-generated-loads.md#after-the-last-fixes-of-the-protocol) stall. The worst is 30008048, with 12 ms of jitter beside a neighbour: 965 ms, for 905 before the fixes. In 60008042 the jitter is at one port, and the hosts pause.

## The four later loads

Traced at 8abcd68a, none is a stall of the bulk lane. Two stall only with their long messages left out, and 60008049 has none. In 30008048 no long message goes over 84 ms without a byte once the lane has it: what waits is the calls of one caller, long and short, for its window (rule R6).

In 30008048 and 60008049 a few losses amid the jitter pass for a shallow buffer. The sessions have had too few answers for their least round trips to be trusted, so the target is 4 ms on a path of 20 to 50, and the window stays at 1 to 5 for over a second.
In 30008084 answers just over 50 ms cut it to one, as in the two seeds above. 60008042 was not traced further.

| Tried | 30008048 | 60008049 | 30008084 | 60008042 |
|---|---|---|---|---|
| As it is | 965 ms | 507 | 573 | 554 |
| The first falls of a round trip weigh more, so that jitter is learned sooner | 965 | 507 | 573 | 554 |
| An untrusted path counts as no shorter than the nearest peer's | 635 | 547 | 573 | 446 |
| The share of losses is taken over at least 64 answers | 166 | 954 | not run | not run |

None was kept.

## Three more

[Another thousand loads](../../runs/a-thousand-generated-loads.md#the-last-runs) have two such stalls, both with their bulk left out, and the same at 8abcd68a. Neither loses a packet, and both are waits for the caller's window.

- 30009384 stalls for 603 ms, with 30 ms of jitter at every port. Answers just over the target cut the window to about ten, and a burst of calls follows. In the lab, `tcp-dscp` ended every call within 0.51 s.
- 60009375 stalls for 555 ms, with 27 ms. A quiet caller's window stays at one for half a second. It barely fits, if at all: `tcp-dscp` took 1.23 s. With twelve other draws it stalls in five, and at 3947977a in three.

30009501, with 15 ms beside a neighbour and a busy core, stalls for 515 ms, as it does at 8abcd68a. It was not traced.

## Measured again

An independent review listed this as journal-33. At d84114cc, eight draws each of 30009384, 60009375, 30009501 and 60008042, their own among them, fail no call. Their longest stalls are 294, 152, 113 and 296 ms.
