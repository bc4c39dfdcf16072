# A stream ended while its client's runtime did not run

Found as: an independent review, engines-7

## How it showed

A tonic client on a current-thread runtime worked for 3 s between two messages. Its calls ended *unknown*, where stock tonic finishes them (P49, P81).

## Cause

A stream's pings were a task of its client's runtime, so the server took the client for dead.

## Fix

One thread of the library sends a process's pings. It also reads the answer to an `Open` that has been left alone for 0.3 s.

## What else was considered

Running all of a stream on that thread. Every item would then change threads, and the rule that a runtime's shutdown never looks like a clean end relies on the stream's task ending with it.

## Test

    cargo test -p lanebreak-stream --test streams runtime_does_not_run

## Cost

A thread in each process that opens a stream, and up to two tasks on it for each stream.
