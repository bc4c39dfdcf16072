# A quick gRPC call is one call, and wakes no thread of the library's

**Problem.** A trial found `lbgrpc` four times slower than the grpc-go that it replaces. `lab/languages/bench_grpc.py` now repeats that comparison, for tonic and the proxies too. The targets were 1 for `lbgrpc` and tonic, and 1.5 for the proxies' processor time.

A call with no deadline was a patient stream: an `Open`, a `Pull` and a `Close`. At each end it crossed to a Tokio thread and back. No two calls shared a packet. At the server, `ServeHTTP` took four goroutines.

## Where the one call is made

| Option | Verdict |
|---|---|
| A plain call in `crates/grpc`, which a stream resumes if it is slow | Designed, not built. It needed a table of runs, kept answers for a server's pause, a stand-in for each end's blocked runtime, and a way past a drain. That is the streams' protocol again, as [the tickets](grpc-in-go.md#what-the-tickets-cost) were |
| A patient stream's answer rides its `Open`, and one later call acknowledges many | Chosen. It is in `crates/stream`, so tonic, the proxies and `lbgrpc` share it |

## What was built around it

- **No thread between.** A client's call is polled by the completion queue. A served stream's future is polled by the thread that read its request, and then by the one that answers (`crates/c/src/tasks.rs`). Polling from inside a waker would be simpler, but the waker's caller may hold a lock. So a wake is noted, and taken up when the function that caused it ends. Hedged calls still run on the Tokio thread, for their timers.
- **Shared packets.** Calls and answers go through the Go package's outboxes, as native ones do.
- **No `ServeHTTP`.** The bridge calls the server's own handlers, and gives stats handlers their events.
- **No tower** in the unary path. It shares heads, statuses and guards with tonic's.

| Instead of dropping `ServeHTTP` | Why not |
|---|---|
| Keep it for servers with a stats handler or a compressor | OpenTelemetry brings both, so real servers would take the slow path, and the tests would take only one |
| Reach `handleStream` by `go:linkname` | A changed signature would corrupt memory, and not fail |
| A transport stream of our own type | `grpc.SetSendCompressor` takes only grpc-go's. So a real one is made by reflection, and only if a handler asks |

The cost: `lbgrpc` reads 13 more private fields, and a server's binary log and channelz no longer see these calls. An independent review compared 27 cases with HTTP/2, and found that an untyped `nil` response failed. That is mended, and tested.

## Result

Lanebreak over HTTP/2, in three runs of each commit in turn, on an otherwise idle machine. The old commit is bcfcbf23 with the benchmark added.

| | Quiet P50 | Quiet CPU | Busy CPU |
|---|---|---|---|
| `lbgrpc`, before | 3.42, 3.55, 4.59 | 3.76, 3.84, 4.95 | 3.88, 4.43, 6.09 |
| `lbgrpc` | 1.20, 1.38, 1.35 | 1.22, 1.45, 1.41 | 1.36, 1.51, 2.42 |
| tonic, before | 1.35, 1.38, 1.16 | 1.37, 1.40, 1.15 | 1.06, 1.20, 0.80 |
| tonic | 1.20, 1.21, 1.16 | 1.10, 1.09, 1.15 | 0.66, 0.64, 0.81 |
| The proxies, before | 1.43, 1.54, 1.54 | 1.53, 1.57, 1.66 | 1.75, 1.81, 1.81 |
| The proxies | 1.92, 1.72, 1.85 | 2.10, 1.78, 1.93 | 2.06, 2.17, 2.04 |

Only tonic's busy processor time meets its target. **The proxies became worse, and the cause was not found.** Each call was still one Lanebreak call, when counted with one server. On a crowded machine, five runs of each showed no clear difference.
There the proxies were two fifths of all processor time, and their profile was flat. A step took about 70 packets for 36 calls, so each process wakes for one call. grpcio's stubs in process are the way to 1.5.

Each step's own gain is known only roughly. These are one or two runs on three cores of a crowded machine, where the same ratio varied by a third:

| `lbgrpc`, after | Busy CPU |
|---|---|
| No `ServeHTTP`, and outboxes, on the old streams | 3.6 and 3.1. Three calls and the threads hid the gain |
| One call, and no thread between | 1.8, and later 1.55 |
| No tower, and no maps for a plain success | 12% and 15% less of its own time |
| mimalloc in the C library | 4% and 6% less. It was committed and taken out: too little for a second allocator in users' processes |

Acknowledgements at first waited only 5 ms for company, which was about an eighth of a quiet client's time. They now wait 100 ms.

**A wrong guess:** that the gRPC layer was what remained. It was a seventh at each end. A busy client spends about two fifths in Go, a fifth in `malloc` and copies, and the rest in streams, the lane and the kernel. Nothing in the profile has over 5%.
