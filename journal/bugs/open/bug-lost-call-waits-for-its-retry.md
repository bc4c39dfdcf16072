# A call that was lost in an overload or an outage waits 0.55 to 1.9 s

Found as: known-6

Kind: Waits of over 500 ms, and queues

Users see: A call that was lost in an overload or an outage waits 0.55 to 1.9 s for its retry. Where a buffer holds only a few packets for a hundred callers, thousands end *unknown*.

## How it showed

`lanebreak recovery` has stalls of 530 to 760 ms in its overloads, and of 1.9 s at `--scale 0.1`, where calls end *unknown*. After an outage of 0.4 s at 70% load the stall is 500 to 690 ms.

These five cases break the rule on stalls in `lanebreak recovery --seeds 11`, at full size. Each overloads the network, and [its stalls are waits for retries](#the-five-cases-traced). The test runs only the first, shrunk.

| `overload-deep-5` | `packets-burst` | `overload-shallow-2` | `overload-shallow-5` | `deep-burst` |
|---|---|---|---|---|
| 1,279 ms | 851 | 561 | 559 | 553 |

On that seed `shallow-800`, an outage of 0.8 s, stalls for 1.9 s and fails ten calls.

[TCP fails half of the first load's calls](../../runs/overloads-and-open-bugs-beside-tcp.md), which does not excuse a stall. The experiment `thrice` stalls too, for 769 ms in simulation.

## Cause

By reading: two losses at the longest timeout and a full queue take 250 + 250 + 213 ms. The 1.9 s is probably the retry budget's trickle, which is 68% of that smaller link, and goes to the calls nearest their deadline.

## What was tried

An independent review let a retry past the window after 250 ms, which gained nothing. After an outage of 0.8 s no cure is possible, since the lost calls alone need 0.56 s of the link. That case is not in the test.

[The changes for ambient delay](../fixed/bug-ambient-delay-shuts-the-window.md) did not cure it: the test's three cases stall for 1,905, 644 and 592 ms, where they had 1,904, 601 and 556.
By reckoning, no order of retries cures the first. Five times the link's rate arrives, and each caller needs about 0.15 s of answers to learn of it. By then 0.6 s of the link has been sent in excess, so some call
that has left waits that long. Only a caller that held back the first calls of every burst could avoid that. For the two outages no such bound is known.

Neither the longest timeout nor the budget's trickle is the cause, as the reading above had it. The longest stall in ms, on seed 1:

| | `overload-deep-5` at 0.1, and its calls that end unknown | `shallow-400` | `deep-400` |
|---|---|---|---|
| As it is | 1,903; 3,045 | 595 | 635 |
| The timeout stops at 125 ms, for 250 | 1,904; 7,786 | 595 | 635 |
| A trickle of 25 retries a second, for 100 | 1,902; 1,326 | 610 | 524 |
| A trickle of 500 | 1,902; 4,180 | 655 | 642 |

None cures a case, so none was kept. Outages of 0.2 s stall for 245 and 285 ms, and pass.

After an outage it is the window's room for retries that binds. The longest stall in ms, as a mean of seeds 1 and 2:

| | `shallow-400` | `deep-400` |
|---|---|---|
| As it is | 613 | 613 |
| No new call leaves while a retry waits | 608 | 473 |
| A repair earns four tokens, for two | 679 | 695 |
| Retries have four times the window, for twice | 487 | 382 |

The last is no cure either: three of eight runs on other seeds still stall for 501 to 590 ms. And where forty callers join an overload, it leaves 25,601 calls unknown, for 9,323.
Giving that room only until a loss has counted spares that overload, but leaves 684 and 572 ms.

At `--scale 0.1` a shallow uplink holds 3 KB, which is two packets, for 120 callers. One step of each is more than that, so no window is small enough, and `overload-shallow-2` leaves about 53,000 calls unknown with stalls of 1.9 s.
`relapse-switches` at that scale is [the shrunk relapse](bug-a-shrunk-relapse-sheds-steps.md).

## The five cases, traced

These are the calls that were answered over 500 ms after they had left, on seed 11. A retry is *held* from when it falls due until it leaves.

| | Calls | Retries of each | Held, ms | What a retry lacked when it fell due |
|---|---|---|---|---|
| `overload-deep-5` | 29,130 | 1.1 | 499 | Mostly a token |
| `deep-burst` | 3 | 1 | 382 | A token |
| `packets-burst` | 1,032 | 1.1 | 381 | A token or room in the window, about equally often |
| `overload-shallow-2` | 7 | 13 | 145 | Mostly nothing |
| `overload-shallow-5` | 1 | 7 | 321 | Mostly nothing |

So in the first three a call's one retry waits in line, for the budget (rule R5) or the window. In the other two a few calls in millions are tried 7 to 13 times before one gets through the shallow buffer.
No answer in the first came over 844 ms after its call had left, so its longest stall has a part that this does not explain.

The shrunk `relapse` has a stall of 1.43 s, which is counted here but was not traced (journal-66).

A retry that takes the place of a waiting call adds no load, so it was let go without a token. Five of these cases then had the same stalls, and 687 errors for 512. It was not kept.

## Test

An expected failure in `lab/sim/tests/sim/fitting.rs`.

    cargo test -p lanebreak-sim --test sim a_lost_call_does_not_wait_half_a_second_for_its_retry

## Cost

None yet.
