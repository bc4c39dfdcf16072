# A drain waits for a client that has exited with its answer

Found as: an independent review of 0e476101, bindings-10

Kind: Late ends and late starts

Users see: If an `lbgrpc` client exits within 0.1 s of a call, as a health probe does, its server's `GracefulStop` waits until 4.5 s after that call. A stream with a long `silence` holds a drain for that silence, unless its client closes its endpoint.

## Cause

A server keeps such a stream until its client says that it has the end, since a client that was paused or cut off would ask for it again. The client gathers those words for 100 ms, and `lbgrpc`'s shared endpoint is never closed (P29).

## What was considered

Nothing was built.

| Cure | Why not |
|---|---|
| A drain forgets a stream that was answered in full | A call whose answer was lost, or came late after a pause, would end `UNKNOWN` though its handler succeeded (P256). A client that has exited looks the same |
| It forgets the stream once the answer is acknowledged | A client that exits sends no acknowledgement either |
| A client sends its first `Close` at once | That helps only a client that makes one call. To send each at once doubles the packets of a lone caller |

A cure needs `lbgrpc` to hear of its connection's `Close`, and to flush the trunk then.

## Test

    cargo nextest run -p lanebreak-stream answered_in_full
