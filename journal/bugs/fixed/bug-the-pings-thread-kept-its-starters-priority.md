# The pings' thread kept its starter's priority

Found as: an independent review, threads-5

## How it showed

A thread at `SCHED_IDLE` opened a process's first stream. Later, on busy cores, 4 of 4 unread streams of another endpoint ended `TimedOut` (P49, P51).

## Cause

The fix that gave pings a thread made this bug. That thread served the whole process for ever, with the priority and the cores of whoever had started it.

## Fix

Each endpoint has its own, which one of its workers starts. So it is scheduled as they are, after `on_thread_start`, and it ends with the endpoint.
If no worker is free for half a second, streams ping from their own runtime until one is.

## Test

    cargo test -p lanebreak-stream --test streams priority

## Cost

A thread for each endpoint that opens streams.
