# On a long path, calls are still shed seconds after an overload

Found as: an independent review

Status: open

## How it showed

Five callers overload a port of 160 ms for 5 s, from 80 ms away, and then fill a third of it. From 2 to 4 s later, a fifth of their calls or more are still shed. Amid 50 ms of jitter it is much the same.
Before [the fix for ambient delay](bug-ambient-delay-shuts-the-window.md), it was over four fifths.

## Cause

The overflow brings the short target, and the window falls to one try though the port is empty. By reading, the losses have cost the session its trust in its least round trip, so that the path itself counts as a queue.
That trust returns by the answer, and a window of one gets twelve a second.

## What was tried

Only a loss now prolongs the short target, which about halved the calls that are shed.

## Test

An expected failure in `lab/sim/tests/sim/fitting.rs`.

    cargo test -p lanebreak-sim --test sim two_seconds_after_an_overload_on_a_long_path

## Cost

None.
