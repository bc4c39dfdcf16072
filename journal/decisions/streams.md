# Streams as a part of their own

[Trunks](streams-share-a-trunk.md) have since replaced the calls and the pings that this describes.

## The problem

A handler could neither take more than two seconds nor send tokens one by one, except by way of gRPC. That layer had the whole mechanism
([streams on top of calls](grpc-streams.md)), but written in terms of HTTP heads, trailers and tonic's statuses.

## What was taken out

`lanebreak-stream` has the five calls, the clocks and the flow control, unchanged. It knows only items and a trailer. Its errors are `CallError`s, so a
stream adds no vocabulary in Rust and no exception in Python. gRPC keeps what is HTTP's: a head as the first item, and the 2 ms for which a head waits for its message.

Two other cuts were weighed on paper. A stream that is generic over its head and its end would have spared gRPC an encoding, and shown every user a trait.
Items that are never cut would have been simpler, but one that cannot travel in 1.5 s would be sent again for ever. So items travel in pieces of 64 KiB.

## A stream at an overloaded caller

Since short calls can wait and be shed at their caller, a stream could die though both ends lived. Sending a shed call again is not enough: when an overload begins, nothing is
shed until a call has waited out its two seconds.

The trial had loopback limited to 8 Mbit/s with 100 KB of queue (`tbf`, in a network namespace), 20 token streams, and 150 threads of the same endpoint making
steps of 50 calls for 6.5 s. About two thirds of single calls were shed. Three runs of each:

| Pings | Streams that lived, of 20 |
|---|---|
| wait in the backlog like any call, as they did | 0, 0, 0 |
| pass the backlog (`Endpoint::urgent`) | 6, 16, 9 |
| pass it, and another follows every 150 ms until one is answered | **20, 20, 20** |

I thought that the second row would be enough, and a relay that refused all but pings agreed. But a real overload also drops packets, and the retry of a lost ping waits for the
window like any retry. A ping cannot simply be given a short timeout, since its deadline is what the server keeps the stream by.

The price is up to ten small calls for each stream to a dead server, outside the window. The protocol already let its own pings pass, so `urgent` is a flag on that rule and not another.

## Faults

One hundred streams from Python, half of them idle and half with a token every 20 ms, begun over 0.6 s. Each item was checked to be the next. Two runs of each, before pings were repeated.

| Fault | The last stream ended after | |
|---|---|---|
| The server is killed | 1.896, 1.894 s | `TimedOut` |
| The server is stopped | 1.895, 1.900 s | `TimedOut` |
| The server is killed and restarted | 0.22, 0.19 s | `SessionLost` |
| The server is paused for 0.88 s | none ended | |
| The client is killed | 1.897, 1.901 s | every generator closed |
| The client is stopped | 1.900, 1.901 s | every generator closed |

## Python

A Tokio thread at each end moves the streams, so that pings need no GIL. That costs an item two more wakings than a call has. I expected to have to answer a held `Pull` from the generator's own thread
in order to beat grpcio, and did not have to: [the guide](../runs/figures-from-the-guides.md#streams) has the figures. It remains the way to go faster.

A runtime that has awaited a call goes on reading the endpoint's replies, which would cost every later plain call a hand-over. So the client's runtime lasts only as long as some stream, and the
server's is given its requests (`Server::handler_on`) and reads none.
