# A caller that is paused on a long path, or amid moderate jitter, now and then sheds calls

Found as: an independent review

Status: open

## How it showed

In the simulator, one host makes 2,000 calls a second for 7 s to three others on idle links. Without a pause, none of these paths fails a call on 60 seeds.

| The path, and the caller's pause | Seeds that fail calls | Calls that each fails, of 14,000 |
|---|---|---|
| A round trip of 150 ms; for 0.4 s, 0.3 s after the start | 12 of 72 | 380 to 640 |
| The same, 3.3 s after the start | 1 of 60 | 120 |
| 50 ms of jitter each way, which begins as a pause of 0.4 s ends | 2 of 112 | about 10,000 |
| 120 ms of jitter each way; for 0.1 s, every 0.7 s | 2 of 112 | about 4,400 |

The first three are the same without [the fix for a pause as jitter begins](bug-a-pause-amid-new-jitter-left-the-window-shut.md). The last fails no call without it. None was tried on real processes.

## Cause

It was not traced. The window's trial (rule R6) is the likely place, as with [longer jitter](bug-half-a-second-of-ambient-delay-sheds-calls.md).

## What was tried

Only undoing that fix, which costs far more calls than it saves.

## Test

Three expected failures in `lab/sim/tests/sim/fitting.rs`.

    cargo test -p lanebreak-sim --test sim a_paused_caller_
