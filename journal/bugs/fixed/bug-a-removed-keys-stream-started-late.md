# A removed key's stream or long call started 1.6 s after the file had changed

Found as: an independent review, operator-4

## How it showed

A Python server's threads were busy when a key was removed. A plain call that waited was refused. A long call and a stream started when a thread came free, and one that was running was cancelled only after 2.1 s.

## Cause

Removing a key ends its sessions and their calls. A stream outlives its calls, and ended only after 1.9 s of silence.

## Fix

`Access` knows whether its key has gone. No job starts after that. A server of streams keeps each client's latest `Access`, checks it every 100 ms, and closes that client's streams.

## What else was considered

Tying a stream to the key of its `Open`. That would break every stream that lasts through a rotation (P121).

## Test

    scripts/test-python -k long_call_that_waits_for_a_thread

## Cost

One task for each client that has streams open. A caller with no role and no policy now counts a reference for each request, as the others did.
