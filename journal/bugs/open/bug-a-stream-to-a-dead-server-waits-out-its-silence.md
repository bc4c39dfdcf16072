# A stream to a server that has just died waits out its silence

Found as: an independent review of 0e476101, suspects-5

Kind: Late ends and late starts

Users see: A stream with a long `silence` that is opened within a second of its server's death or freeze ends only after that silence, as `TimedOut`. One that is opened later fails in two seconds, as a call does.

## How it showed

With `silence=15`, a stream that was opened 0.2 s after a kill ended after 19.1 s.

## Cause

An `Open` that times out may have run, so the stream goes on to ask a trunk (`client/opening.rs`).

## What was considered

Nothing was built. The review proposed to wait on only if the server has acknowledged the `Open`. But a server starts the handler before it acknowledges anything.
One that froze in between would then lose a stream that had begun, which the silence is there to prevent (P256).
A cure needs the server to acknowledge such an `Open` before its handler starts, and a call's result to say whether it was acknowledged. The protocol has neither.

## Test

    cargo nextest run -p lanebreak-stream never_reached_its_server
