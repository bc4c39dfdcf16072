# A thread answers for a late runtime's streams

This thread has gone: with [trunks](streams-share-a-trunk.md), every call of a stream is taken where it is read.

## Problem

A stream without a timeout lasts while both ends live. But its `Open` is a call of 1.9 s, which waited for the server's runtime.
So streams ended behind [a blocked thread](../bugs/fixed/bug-a-long-call-behind-a-blocked-thread-times-out.md) and on [a saturated one](../bugs/fixed/bug-streams-end-on-a-saturated-thread.md).

## Options

Only the last was run. The others were judged by reading.

| Option | Against it |
|---|---|
| Answer every `Open` where it is read | A short gRPC call would need a `Pull` too, or its handler would pass the spawner's queue and `handler_queue` |
| Refuse a waiting `Open`, and have its client send it again | The stream loses its place each time. An older client does not send it again |
| Another thread takes a call that has waited 300 ms | One more thread, once a runtime has been late |

## Choice

The last. It changes nothing on the wire, and no answer of a runtime that is in time.

- **The call keeps its place.** What is left in the runtime's queue still counts for `handler_queue`, for memory and for readiness, and it starts the handler. Otherwise a late server would stop shedding load, and look ready.
- **`Pull`s and `Push`es are taken too.** Behind a backlog of over 1.9 s each would expire, and no handler's answer would leave.
- **An `Open` with a timeout of up to 1.9 s is left alone.** It ends at its timeout in any case.
- **It is not the pings' thread.** A flood at a process's server must not delay the pings of its clients.

## Result

Both expected failures passed with the first build.
