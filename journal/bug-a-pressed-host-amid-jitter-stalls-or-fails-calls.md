# A burst at a busy host amid heavy jitter can stall for over 500 ms, or fail calls

Found as: an independent review

Status: open

## How it showed

Simulated: up to 9,000 messages of 17 to 64 KB begin within 0.1 s, at a host whose one or two cores other threads want. The link needs up to 0.9 s for them.
Some loads add up to 25 ms of jitter, up to 5% of loss, or a pause. Not all of them need fit, and none was run beside TCP.

| Of 400 random loads to which no fix was fitted | Before rule B5 | With it | Now |
|---|---|---|---|
| With errors | 10 | 13 | 11 |
| With a stall of 500 ms | 10 | 12 | 10 |

They are not the same loads. One had a stall of 513 ms, for 489 before B5. The test's has 482 to 720 ms on nine seeds. Nearly all of those that were looked at have 10 ms of jitter or more.

## Cause

Not found for each. A round trip of 50 ms leaves time for few repeats of a turn, and for few steps of startup.

## What was tried

[Three causes are mended](bug-jitter-starved-a-pressed-host.md). Shortening the round by four round trips, and not two, was no better. Plans as frequent as before helped in simulation, but failed calls in four real runs of four, on a busy machine.

## Test

`thousands_of_messages_at_once_keep_moving_at_a_busy_host_amid_jitter` in `lab/sim/tests/sim/pages.rs` is an expected failure.

    cargo test -p lanebreak-sim --test sim thousands_of_messages_at_once

## Cost

None.
