# An independent review of grpcio's uploads and the cache's names

It tried [the interceptor and the proxy's refusal](../decisions/grpcio-is-cured-in-its-server.md), and the cache's check of names, as a user would. The servers were grpcio 1.86.1 on Python 3.11 and
Debian's gRPC 1.51.1 for C++, behind test builds of the proxies, on overloaded cores.

## What it found

| Found | How it showed | Now |
|---|---|---|
| **An earlier asyncio interceptor defeated ours in silence** | With one that runs the handler under `asyncio.wait_for`, a handler that reads in a task of its own took 5 of 33 cuts for whole. The probe was still answered | Such an upload fails with "put it first", as on the threaded server |
| **The advice for C++ was wrong** | A handler that asks `IsCancelled` after its last `Read` took 25 of 150 uploads for whole when a message was over the limit, and 63 of 150 without Lanebreak. A second `Read` did not cure it: 16 and 39. None of 600 cancellations or 60 deadlines looked whole | The guide and the flag's help ask for a check by the messages |
| **One cache client could use two servers** | Each stream looked the name up for itself. After one store the name moved, or gained an address, while its server lived on. With four streams, 8 of 12 stores then failed. The tests had one stream | Values go to the address that answered the short call: 0 of 12 |
| **Every cancellation of a unary request was late** | By 103 to 110 ms at the median, also with the interceptor, and however old the call. That includes streamed responses | The wait runs in the background once a call has lasted 0.1 s. LAG |

Dropping that wait would save about 35 lines, but it keeps two earlier fixes for servers without the interceptor. Starting it at once would send three `SETTINGS` with every unary call.

## What held

- Cancellations, deadlines, messages over the limit, and gzip messages that expand past it, 33 for each arrangement: OpenTelemetry's interceptor before ours on both servers, one that wraps the requests before or after ours
  on asyncio and after it on threads, `wait_for` after ours, and ours twice on asyncio. So did a server's `stop`, and a client's encoding that the server has turned off.
  On both servers, so did the same 33 on a shared connection, whose other upload finished, and five killed clients.
- The probe failed no healthy upload of 25 each, on both servers, with `maximum_concurrent_rpcs=1`, one stream a connection, gzip by default, or connections that live 0.1 s.
- 400 unary calls of 3 MB at once all passed to a server without the interceptor. The C++ server was recognised, and refused without the flag.
  With `grpc.http2.true_binary` off, grpcio was not recognised, as the guide says.
- The cache refused a name of two addresses. It worked with `localhost`, with IPv6 alone by address and by name, and with a name of either family that resolved only later.
  `localhost` does not reach a server that listens on `::1` alone, since IPv4 is preferred. The guide now says so.

## An upload of one message

Without the interceptor its handler can see an empty, whole upload. It does so without Lanebreak too:

| Taken for whole | Through the proxies | With no Lanebreak | With the interceptor |
|---|---|---|---|
| 5 MB, asyncio | 20 of 20 | 20 of 20 | 0 of 20 |
| 5 MB, threads | 9 of 20 | 12 of 20 | 0 of 20 |
| Cancelled before a sync handler under asyncio begins to read | 5 of 5 | 5 of 5 | 0 of 5 |

The last row is new: the proxy's wait before a reset narrows the case of a cancellation, and does not close it.

**No proxy that passes unary calls can cure this.** Take two servers without the interceptor. On one, a method is unary and the limit is raised. On the other, the same method takes a stream, under the default limit.
A client sends each the same head, one message of 5 MB and the end. HTTP/2 carries neither a method's kind nor the server's limit, and any request to the method starts its handler.
So the proxy must choose before it can tell them apart. It must pass the call to the first server, and the second then fails its own read of bytes that nobody cut. Considered, and not built:

| Option | Why not |
|---|---|
| Refuse held messages over 4 MiB | It fails healthy unary calls where the limit is raised, and misses lower limits and compressed messages |
| Take a client for unary if `END_STREAM` is on its message's frame | gRPC's protocol allows either framing for either kind |
| Ask by reflection | Few servers have it, and its own requests stream |
| Refuse every call without the interceptor | It is the only full cure, and breaks every server that has only unary methods |

The interceptor therefore stays a stated precondition. `test_proxies.py` has the case with its control, in `test_without_the_interceptor_one_message_over_the_limit_looks_empty_with_or_without_the_proxies`.

## The tests that changed

[Their list](tests-changed-grpc.md) was compared with `test_proxies.py`, `cut_messages.rs` and `c_core_tests.rs` of 694d3396. Each promise has its successor, but the new Python server was weaker in two ways, both now mended:

- It reported any exception as a cut, where the old one demanded `CancelledError`. A `TypeError` in the interceptor would have passed.
- It took any run of the right letter for a message, even an empty one, where the old one demanded the exact message.

`confine.py` had no user left, and is deleted. The tests of names now use four streams.

Each of these was then removed alone, and a test failed: in the interceptor, the whole guard, the second read, `is_active`, the version check and the check of the task; in the proxy, the reset's code, the silence at a shutdown,
the reset of a request that ends within a message, the probe's exact answer, the second probe of a busy server, the wait before a reset, that wait's early start, the probe itself, and a unary call's limit on waiting for it; in the cache, the check of names and the calls by address.
The last two of the proxy's made their tests hang, since its `SETTINGS` renewed their timeout. They now fail.
Queueing `END_STREAM` just before the reset failed none, probably because h2 drops a stream's queue at a reset.
