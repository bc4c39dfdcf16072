# A resting runtime kept a cancelled stream alive

Found as: an independent review, threads-1

## How it showed

A program dropped a call, or an unfinished `Sender`, and did not run its runtime again. The handler of 6 s ran to its end (P53). The previous release dropped it after 1.9 s.

## Cause

The fix that gave pings a thread made this bug. Only the runtime's tasks learnt of the cancellation, so that thread pinged without end.

## Fix

The caller's future owns the thread's help with the `Open`, and has the `Receiver` from the start. The pings also stop when the requests are cut short.

## Test

    cargo test -p lanebreak-stream --test streams runs_no_more

## Cost

None that was measured.
