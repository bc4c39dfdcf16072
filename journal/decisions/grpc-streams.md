# Streams on top of calls

The mechanism has since become [a part of its own](streams.md), in `crates/stream`.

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

The next audit tried the mirror case. A client that can send but not hear gets one more ping through, so its handler was dropped after up to 2.3 s. The client itself ended in time.
A shorter silence at the server would mend that, and leave almost no slack for an outage of a second. So at first the document was changed, and not the code.

## A call is older than it looks, too

The fault was that the server took any call as proof that all was well, when it shows only that the client can send. Now a call's deadline is 1.9 s after the last answer that its client heard,
and the server keeps the stream until the latest deadline. Every Lanebreak call carries its time left already, so no byte is added, and a call that its `Open` finishes runs none of this.

A lone ping then tells of an answer that is 0.4 s old, and would be 0.8 s old by the next. So a client also pings when what it last told is 0.4 s old. A stream whose reader has stopped pings in pairs.
The other price is that a `Push` or `Pull` after a quiet spell has about 1.5 s at the least, where it had 1.9. One that runs out is sent again.

Two other ways were weighed on paper. A field with the age of the last answer misses the time that a call waits in its caller. Echoing the server's clock is sound, but changes the format of every answer.

Each trial began 200 quiet calls over 2.5 s, from grpcio through both proxies and a relay on loopback. Half were idle streams, and half waited for a slow handler.

| Fault | Calls | Before | After |
|---|---|---|---|
| Either proxy is paused for 0.88 s | 1,200 | all succeeded | all succeeded |
| The server cannot hear | 400 | both ends by 1.91 s | both ends by 1.91 s |
| The client cannot hear | 400 | clients by 1.90 s, **handlers by 2.30 s**, 294 after 2 s | both ends by 1.90 s |
| A cut of 1.0 s, both ways or to the client | 600 | 1 failed | none failed |
| Likewise, of 1.2 or 1.4 s | 600 | 10 failed | 5 failed |

The failures in the last two rows were all slow calls that were still in their `Open` at the cut. The difference there is chance.
Of 40 more streams whose client could not hear, and had stopped reading or wrote 1.5 s into the cut, 29 handlers outlived 2 s before. Now the last went at 1.89 s. Another 40 rode out pauses of 0.88 s, before and after.
