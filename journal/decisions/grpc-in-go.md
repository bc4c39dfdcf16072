# Go's gRPC calls travel on streams

**Problem.** Generated clients and servers should run their unary methods on Lanebreak after a change of one line, and behave as before.

The calls were first streams, then plain calls with tickets, and are now [streams again](#back-to-streams). [A later decision](a-quick-grpc-call-wakes-no-thread.md) took out `ServeHTTP`, the second round trip and the thread between.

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

## Back to streams

An independent review of 44806875 found [over a dozen bugs](../bugs/fixed/bug-gos-grpc-met-again-the-bugs-of-streams.md) in the tickets, most of which streams had once had too.

| Option | Verdict |
|---|---|
| Mend each in Go | Not built. It needed refusals in the transport, urgent asks, kept responses and a budget, which is the streams' protocol written again |
| b1a88cd4 as it was | A stream ends after 1.9 s of silence, which breaks the promise about pauses of 8 s. It also had no backups, and made a request wait for memory while its stream buffered |
| Streams that may be patient, and a hedge of the whole call | Chosen |

A patient stream's `Open` is answered with nothing, and all responses come by `Pull`, which may be repeated. So its client can go on after an `Open` that timed out. The client bears 10 s of silence, and the server 4.5 s of its own running time.
A call with a deadline of up to 1.9 s needs none of that, and is still one Lanebreak call. The calls have a method of their own, so that a tonic client's stream can never be taken for one.

Lone calls with no deadline on loopback, as in `lab/languages/bench.py calls`. These are the ranges of three runs in turn, on four cores of a very busy machine:

| | 100 B, µs | A response of 16 MB, ms | A request of 16 MB, ms |
|---|---|---|---|
| Tickets (44806875) | 325 to 430 | 30 to 38 | 38 to 48 |
| Streams | 722 to 878 | 81 to 124 | 73 to 88 |
| grpc-go | 175 to 243 | 34 to 36 | 28 to 40 |

One thread moves all of an endpoint's calls, and a call that waits costs three Lanebreak calls a second. In one run there, 20,000 calls of 8 s at once all succeeded, but took 31 s. The C library has Tokio and tonic again.
`lb_service_report_draining` and a result's `peer` are no longer used here. They stay, since they were released.

## grpc-go's private options

Transport credentials, tap handles and `MaxHeaderListSize` are applied by grpc-go's HTTP/2 transport, which `ServeHTTP` skips, and no public function reveals them.

| Option | Verdict |
|---|---|
| Have the user state them again | A guard that is forgotten is a hole |
| Feed each call through an HTTP/2 connection in memory | Not built. It is `proxy out` written again in Go, with its doubts about outcomes, and TLS would need a handshake with itself |
| Read the server's fields by reflection | Chosen. It is one function, which checks each field's type. A grpc-go that renames one makes `lbgrpc` [fail at its start](../bugs/fixed/bug-an-upgrade-of-grpc-go-could-make-lbgrpc-panic.md), and not skip the guard |
