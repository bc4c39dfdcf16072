# Heavy loss amid jitter passes for an overflow, and calls are shed

Found as: an independent review

Status: open

## How it showed

It is the price of [the fix for the port that jitter hid](bug-jitter-hides-an-overflowing-port.md). One caller makes 2,000 calls a second on idle links. Calls that fail, of 144,000 on twelve simulated seeds:

| Loss each way, and jitter | Before that fix | With it |
|---|---|---|
| 30%, 3 ms | 0 | 0, but 512 on one other seed of sixty |
| 30%, 6 ms | 0 | 30,287 |
| 25%, 10 ms | 0 | 36,207 |
| 30%, 10 ms | 6,758 | 85,824 |

On real processes (`lanebreak lab --warm`), one run of the first row failed 3,479 of 12,000 calls, where the old code failed none.

**Those loads are mended, all but the last.** It is open for a caller with fewer calls or more jitter: see [what was tried](#what-was-tried).

The fix stayed, because the old bug was worse: its fault is more common, and its calls could not safely be made again. This one needs a link that loses nearly half of all round trips.
On forty new seeds, the second and third rows fail 22% of their calls, and 96% of those end *not executed*. On the same seeds without the fix, an overloaded port with 2 to 6 ms of jitter leaves 52% of all calls *unknown*, where it now leaves 0.2%.

## Cause

At such a loss, repairs fall behind as they do at a port that overflows. Jitter then explains only half as much (rule R6), so enough losses count for the window to bind.
The delay hardly tells the two apart. The middle round trip is about 0.6 of what jitter explains in the second row, 0.7 in the third, and 0.7 to 0.9 at the overloaded port.

## What was tried

Kept: a port overflows one way, and such a link loses both ways. The packet numbers show what is lost on the way back. So no repair counts as behind while an eighth to a half of the peer's latest 128 packets are missing (rule R6).
Calls that fail on forty new seeds, of 480,000 unless said:

| Loss each way, and jitter | Before | Now | If repairs never count as behind |
|---|---|---|---|
| 30%, 3 ms | 1,552 | 0 | |
| 30%, 6 ms | 136,617 | 0 | |
| 25%, 10 ms | 140,751 | 0 | |
| 30%, 10 ms | 281,847 | 14,214 | 6,825 |
| 25%, 20 ms, at 500 calls a second, of 120,000 | 63,080 | 19,433 | 8,423 |
| 25%, 6 ms, at 6,000 calls a second behind 10 ms, of 1,440,000 | 1,111,616 | 1,011,278 | 1,007,462 |

With few calls, 128 packets probably take too long to show the loss. The last row has another cause, which was not traced. Eight loads that overflow a shallow port amid jitter, by requests or by responses, leave no more calls unknown than before.

These were not kept:

| | But |
|---|---|
| Counting only answers that are slower than two thirds or three quarters of what jitter explains | It sheds less, and hides the port again: at 3 ms of jitter, on 3 and on 10 seeds of 12 |
| Counting only calls that left 100 to 250 ms ago, or four round trips more than now | Likewise, on up to 9 seeds |
| Asking for a lead of 32 slow repairs, and not 16 | It sheds about a third as much. But at 2 and 3 ms the port leaves over 1,000 calls unknown on 29 runs of 80, for 2 |
| Letting an answer that shows no loss take 2, 4 or 16 off that lead | The second row still sheds half as much or more, and more seeds hide the port |
| Counting only answers that are half as slow again as the peer's were before it lost any | It mends 30% with 6 ms. But a port that was in use before it overflowed leaves 124,511 calls unknown on eight seeds, for 429 |
| Letting each missing packet take 1, 2 or 4 off that lead | 25% with 10 ms still sheds over a third as much |

## Test

An expected failure in `lab/sim/tests/sim/fitting.rs`, beside the tests of what is mended.

    cargo test -p lanebreak-sim --test sim heavy_loss_amid

## Cost

An answer that shows a loss looks at 128 bits. Calls that were shed now wait for their repairs, so with 30% of loss and 10 ms of jitter 36 runs of 40 have a stall of over 500 ms, where 21 had.
