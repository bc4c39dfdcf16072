# Heavy loss holds a receiver's window down

Found as: a load of the scoreboard

Kind: Calls that fail though their load fits

Users see: On a link that keeps losing 7% of its packets each way or more, long messages can get a fifth of it, and some calls fail. The first release failed none in the load of the test.

## How it showed

`crowds:242` fails 43 calls and stalls for 1.4 s. It was not run on TCP.

## Cause

A lost grant counts as the loss of all its chunks, so 7% each way is nearly the 15% that rule B1 tolerates while time is short. The endpoint's window is then cut again and again, and its floor is that of one flow, where eight flows once had one each.
The stall is the express lane's: the second wave's requests wait 1.3 s for its shared window, while the bulk lane is idle.

## What was tried

Tolerating 25% leaves 20 failed calls. A rival controller (26e99fbd) takes the rate of single losses as the measure of random loss, which was not tried here.
A lost grant now counts as one chunk. With no cuts for loss at all, five draws of eight still fail calls, because of that wait.

## The fix

With that count, and with [the express lane's mends](../../decisions/needless-refusals.md), none of eight draws fails a call. Neither is enough alone.

## Test

In `lab/sim/tests/sim/long_messages.rs`.

    cargo test -p lanebreak-sim --test sim a_crowd_amid_heavy_loss

## Cost

About 2% more drops over the simulated loads.
