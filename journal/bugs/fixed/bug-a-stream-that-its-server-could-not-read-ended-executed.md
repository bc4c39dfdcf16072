# A stream whose `Open` its server could not read ended *executed*

Found as: an independent review, ledger-2

## How it showed

A patient stream to a server of 44806875 ended "executed, but the handler failed", though no handler had run (P45).

## Cause

A server answers a request that it cannot read with a handler's error. The client took that for the stream's own.

## Fix

That answer to an `Open` ends the stream *not executed*, as `UnknownMethod`.

## What else was considered

Opening the stream again without patience. That would serve only old servers, and would silently withhold what the client asked for.

## Test

    cargo test -p lanebreak-stream --test streams server_cannot_read

## Cost

None.
