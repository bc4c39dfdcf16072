# Streams on top of calls

## The problem

gRPC has streams that last for hours. Lanebreak has calls that end in two seconds and run at most once. A small
unary call must cost no more than one of those, and nothing may run a handler twice.

## The choice

The client moves everything, with one `Push` and one `Pull` out at a time. Only that was built. These were weighed
on paper, and not measured:

- *The server calls the client back with responses.* No idle polls, but every client must then be reachable and serve.
- *Several chunks in flight.* It hides a round trip for each megabyte, and needs reordering and credit at both ends.
  One at a time gives order for nothing, and a full buffer is the flow control.
- *A session of its own for each channel, with one heartbeat.* Cheaper with very many idle streams. It is more state
  to lose, where now a restart is simply "no such stream".

`Push` and `Pull` are numbered and can be sent again, so a stream waits out an overload. `Open` cannot. Its answer
is therefore capped at 64 KiB, so that the server keeps nothing for a call that is done, and a long response is
pulled, where it can be asked for again.

At this level a unary call cannot be told from a quiet stream, so a call with no deadline has none.

## One call through the proxies

HTTP/2 hands over headers, message and trailers separately. Headers wait up to 2 ms for a first message, and that
waits one turn of the runtime for the end. With that, 100 `empty_unary` cases of grpc-go made 100 Lanebreak calls.

## The library changed for it

A peer's name may move to another address between two calls, and a stream must stay with one process. `Call::peer`
says where the first call went.

## An answer is older than it looks

An audit cut a server off one way, so that it could send but not hear, and two streams ended 2.2 s later where two seconds are promised. The server had been holding a `Pull`, answered it 0.3 s after the cut,
and the client counted its 1.9 s from then. An answer now counts from before the longest hold that it can have had. The other way out was a shorter silence, which would have had to allow for the `Open`'s hold of 0.95 s, and so ride out no pause at all.
The price is a ping every 0.6 s or so on a stream that is idle.

The next audit tried the mirror case. A client that can send but not hear gets one more ping through, so its handler is dropped after up to 2.3 s. The client itself ends in time.
A shorter silence at the server would mend that, and leave almost no slack for an outage of a second. So there the document was changed, and not the code.
