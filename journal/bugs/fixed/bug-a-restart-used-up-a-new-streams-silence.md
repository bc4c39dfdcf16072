# A stream that had waited for its member's restart started there, and then ended unknown

Found as: an independent review, record-1

## How it showed

In a rolling restart, a stream by key was taken by the successor 1.9 s or more after it was opened. Within 0.3 s its client got `TimedOut`, and its handler was cancelled. Both ends lived.

## Cause

The client counted the server's silence from when the stream was first opened, though no server had it for most of that time.

## Fix

It counts from when the `Open` that was answered left the host (`Call::left_at`). That also leaves out waits for a name, a handshake or a service.

## What else was considered

Taking the time anew at each `Open` would have missed the waits inside one call.

## Test

    cargo test -p lanebreak-stream --test streams the_wait_for_a_members_successor

## Cost

None.
