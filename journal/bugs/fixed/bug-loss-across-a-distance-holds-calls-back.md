# With 1 to 3% of loss across 10 ms, short calls wait most of a second at their caller

Found as: audit-5

## How it showed

On real processes, at 14,000 calls a second, 692 to 26,821 requests a run took over 500 ms to reach their handlers, where TCP's took under 100. In one run 30,486 calls were shed too. A later audit counted 51,444. In the simulator the slowest took up to 1.9 s, and as long at 416700f, so it does not explain that rise.

## Cause

`express/caller/window.rs` capped the path's base round trip at 2 ms. On any longer path every answer seemed to have queued, so each random loss cut the window. Worse, a few lost packets of many calls each passed for a shallow buffer, whose target of 4 ms no answer could meet.

## Fix

The cap is there for sessions that begin behind a full buffer, and such a buffer drops much. So a session's least round trip is now trusted while four in five of its answers show no loss, and the cap holds otherwise (`baseline.rs`, rule R6). A path of under 2 ms is treated as before.

In the simulator, across 4, 10 and 20 ms with 0.5 to 4% of loss, on seeds 4 to 9, no call fails, the median is the round trip, and the slowest call takes 270 ms. The audit's scene [now holds on real processes](#on-real-processes).

To trust every least round trip cures this too. But where forty callers join an overload of a port of 25 KB, 15,749 to 19,031 calls then end unknown. With the cap, and with this fix, 2,369 to 2,809 do.

## Test

In `lab/sim/tests/sim/fitting.rs`. The two `a_little_loss_` tests fail with the cap alone, and the third fails with no cap.

    cargo test -p lanebreak-sim --test sim -- a_little_loss_ sessions_that_begin_behind_a_full_buffer

## Cost

Where a port is truly overloaded and sessions begin in its queue or 10 ms away, it drops up to 14% more packets. With 80 callers 10 ms from a port of 60 KB, 48 to 69 calls end unknown, against 36 to 45, and the longest stall on three seeds is 1,228 ms, against 939. With 16 callers, 10 ms away, the port completes 13 to 26% more calls.

A session's first 32 answers, and one whose answers show over 20% of loss, still have the cap.

## Review

An independent review ran 1,500 fresh seeds from each of the swarm's four ranges, and none failed. It also ran twenty callers at a port of 50 Mbit/s with 25 to 150 KB of buffer, up to 10 ms away, with the fix and with the cap alone.
In thirty steady or bursty loads, from about two thirds of the link's rate to all of it, the same number of calls failed either way: none, but for one load.

It found a cost where the sessions begin during another twenty callers' overload, with 1% of loss, and then keep the link nearly full. Over twenty seeds and about 246,000 calls, with a port of 60 KB, 1,482 calls failed across 10 ms, against 42 with the cap alone,
and 208 within a rack, against none. All but three were refusals. At a rate 12% lower the figures were 20 against none, and 13 against 22. Whether TCP would carry those loads in time was not measured.

## On real processes

An independent review made these runs, and no others, on "Keep some of a full session's room for short calls", with ten cores of a shared machine.

| Command | Calls | Verdict |
|---|---|---|
| `lab/audit/run --seed 31 loss burst behind` | 262,332 in `loss`, 24,000 in `burst` and 25,595 in `behind` | held |
| `lab/audit/run --seed 32 loss` | 264,924 | held |
| `lab/audit/run --seed 33 loss` | 261,612 | held |

No call failed, and the rule that a request arrives within 500 ms (`moves.short`) was never broken. In each run that rule caught a doctored record. These seeds were not run without the fix.
