# With 1 to 3% of loss across 10 ms, short calls wait most of a second at their caller

Found as: audit-5

Status: open

## How it showed

On real processes, at 14,000 calls a second, 692 to 26,821 requests a run took over 500 ms to reach their handlers, where TCP's took under 100. In one run 30,486 calls were shed too. In the simulator the slowest take up to 1.5 s.

## Cause

After a loss, `express/caller/window.rs` caps the path's base round trip at 2 ms. On any longer path every answer seems to have queued, so each random loss cuts the window.

## What was tried

An independent review's sketch took the session's least round trip as it was. The median fell from about 400 ms to 11. But the cap is there for sessions that begin in a queue, so a fix should trust only a least round trip that did not fall when the window was cut.

## Test

An expected failure in `lab/sim/tests/sim/fitting.rs`.

    cargo test -p lanebreak-sim --test sim a_little_loss_across_ten_milliseconds_keeps_no_call_waiting

## Cost

None yet.
