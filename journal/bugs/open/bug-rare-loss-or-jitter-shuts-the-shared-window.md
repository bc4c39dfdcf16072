# Rare loss or jitter shuts the shared window

Found as: the scoreboard's rare `fitting` loads

Kind: Calls that fail though their load fits

Users see: If a caller has more than about six peers, and its own link has jitter and loses 10% of its packets or more, most of its calls can be refused as *overloaded*.

## How it showed

`fitting:53` (17 hosts, 10% of loss, 1 ms of jitter) fails about 2,000 of 2,734 calls. `fitting:42` (120 ms of jitter from the start, then an outage of 0.2 s) fails 6,500 of 9,834. The first release fails none of either, though it fails other rare loads that now pass.
Over TCP, `fitting:42` fails no call, though 486 take over 1.2 s. With 350 ms of jitter TCP fails 2,473. The machine fell a few milliseconds behind in both runs.

## Cause

The shared window takes loss of over 8% behind any queue that is longer than the usual one for an overflow. A caller that begins under such loss or jitter has learned no usual queue or rate, so nothing holds its window open.

## What was tried

A peer's window tolerates more loss while backing off is in vain. The same rule for the shared window cures `fitting:53`, but overloaded uplinks then leave 15 times as many calls unknown. That load is ordinary, so it wins.
[The decision](../../decisions/a-window-for-each-peer.md) has the figures.

## Mended in part

[Loss is now forgiven as the wait grows](../../decisions/needless-refusals.md), which cures `fitting:53`. `fitting:42` passes only by chance: unrelated changes turn it on and off. Rare loads on other seeds still fail tens of thousands.

[A window's usual rate](../../decisions/gates.md) no longer falls in the gap that a new delay leaves between answers, and a cut that stops at its floor without shortening the queue is undone. That cures `fitting:42`, and seed 7003 with 350 ms of jitter each way. Both are ordinary tests now.

## Test

What is left is loss of 10 to 20% amid jitter. `fitting:27` and `fitting:44` show it, and fail 2,625 calls at bcfcbf23. Unrelated changes moved that between 1,768 and 3,095. A nearly shut window now takes a scattered delay for jitter, which cures `fitting:44`, and leaves the 1,569 of `fitting:27`. They are an expected failure in `lab/sim/tests/sim/fitting.rs`.

    cargo test -p lanebreak-sim --test sim heavy_loss_amid_jitter_in_front
