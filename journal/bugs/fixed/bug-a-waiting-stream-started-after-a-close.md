# A stream that waited for its runtime started after a close

Found as: an independent review, rests-1

## How it showed

Three streams waited behind a blocked runtime. Their handlers started after `Endpoint::close` had returned (P33).

## Cause

Another thread had answered their `Open`s, so the close had no call to cancel.

## Fix

Such a stream's turn is dropped if its endpoint has closed.

## Test

    cargo test -p lanebreak-stream --test streams start_after_a_close

## Cost

None.
