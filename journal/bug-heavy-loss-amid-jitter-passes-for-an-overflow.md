# Heavy loss amid jitter passes for an overflow, and calls are shed

Found as: an independent review

Status: open

## How it showed

It is the price of [the fix for the port that jitter hid](bug-jitter-hides-an-overflowing-port.md). One caller makes 2,000 calls a second on idle links. Calls that fail, of 144,000 on twelve simulated seeds:

| Loss each way, and jitter | Before that fix | Now |
|---|---|---|
| 30%, 3 ms | 0 | 0, but 512 on one other seed of sixty |
| 30%, 6 ms | 0 | 30,287 |
| 25%, 10 ms | 0 | 36,207 |
| 30%, 10 ms | 6,758 | 85,824 |

On real processes (`lanebreak lab --warm`), one run of the first row failed 3,479 of 12,000 calls, where the old code failed none.

The fix stays. This needs a link that loses nearly half of all round trips, and most of these calls end *not executed*. Without the fix, 2 ms of jitter at an overloaded port leaves half of all calls *unknown*.

## Cause

At such a loss, repairs fall behind as they do at a port that overflows. Jitter then explains only half as much (rule R6), so enough losses count for the window to bind.

## What was tried

| | But |
|---|---|
| Counting only answers that are slower than two thirds or three quarters of what jitter explains | It sheds less, and hides the port again: at 3 ms of jitter, on 3 and on 10 seeds of 12 |
| Counting only calls that left 100 to 250 ms ago, or four round trips more than now | Likewise, on up to 9 seeds |

## Test

An expected failure in `lab/sim/tests/sim/fitting.rs`, beside the test of the first row.

    cargo test -p lanebreak-sim --test sim heavy_loss_amid

## Cost

None.
