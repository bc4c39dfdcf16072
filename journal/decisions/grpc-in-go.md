# Go's gRPC calls are plain calls

**Problem.** Generated clients and servers should run their unary methods on Lanebreak after a change of one line, and behave as before.

## Where to hook in

`grpc.ServerOption` and `DialOption` are opaque. An adapter with a server of its own would need options of its own, and a forgotten interceptor is a hole in authorization. So both ends are grpc-go's real objects.
The client is a last interceptor that never calls on, and the server is fed through `ServeHTTP`. Streams and unchanged clients then keep working over HTTP/2 for free.

## How a call travels

| | As a stream, like tonic's (b1a88cd4) | As a plain call |
|---|---|---|
| Reaches tonic and the proxies over Lanebreak | yes | no, by HTTP/2 |
| A handler of over two seconds | free | a ticket each half second: `lbgrpc/jobs.go` |
| In the C library | Tokio, tonic and 200 lines | one function, and a field |
| A lone call, as a multiple of grpc-go's time | 2.2 to 2.9 | 0.9 |
| A response of 16 MB, likewise | 3.9 | 0.9 |
| Processor time of 36 calls at once, likewise | 2.3 to 2.5 | 1.2 to 1.6 |

The stream was built first, because one wire for gRPC is plainly better than two. But each call then woke 16 to 20 threads, against grpc-go's 9 to 11, and the runtime's thread could move only 21,000 calls a second.
An adapter that is slower than what it replaces would have repeated the sidecars' fault.

Calling the generated handler directly, without `ServeHTTP` (5015d12b), took a lone call from 269 to 222 µs in one run. It did not let the main job fit either, and it would lose the server's stats handlers, codecs and limits.

## What the tickets cost

They repeat a little of what streams know, and had two of the same faults, both found before they were merged:

- A server that is stopping must still take calls for its tickets, so it refuses new ones in a response. A service then preferred that member, as the least loaded. Clients now report it (`lb_service_report_draining`).
- A handler that passed on the trailer `lanebreak-outcome` of a call of its own could have been run twice under `WaitForReady`. The server drops those trailers.

## Pauses and stops

A server's pause of 1.8 s failed a call with a longer deadline, since a ticket could be used only once and a timeout might have spent it. Now the client chooses one ticket for the whole call, and may ask as often as it likes.
The server keeps a slow handler's response until the client releases it, or has not asked for 4 s of the server's own running time. The release also lets `GracefulStop` end as soon as a client has left.

- **The cost.** Nothing tells a pause from a death, so a call with no deadline whose server is killed and not replaced now fails after 9 to 12 s, and not 2. A stop or a restart ends it at once.
- A quick handler's response is not kept, or every call would cost a release. So a call whose request meets a pause of 1.9 s, or whose only answer is lost for that long, still ends unknown.
- `GracefulStop` still waits 4 s for a client that was killed between two calls.
