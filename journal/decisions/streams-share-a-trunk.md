# Streams share a trunk

## The problem

A new user found that a token cost 2.4 times ZeroMQ's processor time, that the median token of 1,024 streams was 187 ms late, and that 400 idle streams took a third of a router's core.
One stream that was batched by hand cost 6 us a token, where Lanebreak cost 73. The cause was [the design](streams.md): each stream polled with calls of its own, and had its own timers at both ends.
Four later cures had patched that design: shared pings, a thread for them, a stand-in that answered for a blocked runtime, and a thread that relieved a late one.

## The design

A stream still begins with a call of its own, `Open`. If that does not end it, it joins a *trunk*: one for each server, credential and silence, whatever the methods.

| Part | Rule | Why |
|---|---|---|
| `Open` | A call to the stream's own method, never repeated | The policy, names, services, at-most-once and the true outcome all come from the call, for each stream. A quick stream is one call, with no thread between it and its waiter |
| Joining | The client names the stream on its trunk, and repeats that until it is answered | A live trunk must not keep a handler whose `Open`'s answer and `Close` were both lost. A stream that nobody names ends by silence. It also means that no item can overtake the `Open`'s answer |
| Frames | Each has its stream's position, counted so that any cut of an item weighs the same | A failed `Push` may yet run. So the sender may cut a batch anew for a slower link, and the receiver trims what it has. Both directions and both ends use the same code |
| Slots | Eight in each direction, each with one batch at a time. Four take up to 8,000 bytes, from streams with at most 4 KiB waiting. Four take up to 1 MiB, in turns | A large item is in another call than a token, and in another lane. A stream is in one batch at a time, so there is no buffer for reordering |
| Credit | A window of 2 MiB for each stream, raised by 512 KiB | A reader that stops holds up nobody else |
| The held call | The first slot's `Fetch` waits up to 400 ms. The handler that writes answers it, on its own thread | Only callers open flows, so a server cannot call a client that is behind NAT |
| Silence | Each answer has a stamp of the server's, and each request returns the latest | It replaces the lag that was worked out from deadlines, and three rules about which hold counted |
| Epoch | The server's own number for a trunk | Otherwise a new stream would make the trunk again at a restarted server, and the old streams would wait for ever |
| Threads | One for an endpoint, which makes the trunks' calls and keeps all timers. A server takes every call where it is read | No stream depends on a runtime at either end, so the pinger, the stand-in and the relief are gone. A client needs no Tokio |

**Why 400 ms.** A cut of the way to the server must be noticed in two seconds, so the client counts from when it *made* the last call that was answered. That is up to two holds old.
Two holds, a pause of 0.9 s and 200 ms for round trips make 1.9 s. So an idle trunk makes 2.5 calls a second, and a held call beside rarer pings would make two.

**Why not the endpoint's monitor of liveness alone.** It finds a suspect after two seconds of unanswered tries, which is too late for a promise of two seconds. It has no silence to choose. A server could not use it, since a server
tries nobody, and must end a handler whose client can send but not hear. So a trunk keeps one lease. It does leave a silent server to the monitor: its calls fail fast and send nothing, until the monitor's probe is answered.

## Options

The first three were judged on paper.

| Option | Against it |
|---|---|
| `Open` as a frame of the trunk | It would need its own policy check, its own choice of a member and its own record of what has run: a second copy of each rule. A quick call would change threads twice |
| The trunk as a state machine that runs in its calls' wakers, with no thread | It saves one waking a batch. But a megabyte would be copied on the thread that reads short calls, and calls would be made from inside a pass |
| The server calls the client when an idle trunk has an item | Idle trunks could then poll as rarely as their silence allows. It fails behind NAT and where the client refuses the server's role, so the held call would have to stay beside it |
| Asking again at once after each answer | Kept below 64 streams. With more, it rests for a tick of a millisecond, unless a stream in the batch may be waiting to reply. The rest was not measured alone |

## What each change gave

These steered the work. They are single runs of `crates/python/bench/streams.py` on three cores of a very busy machine. [The guide](../../docs/streams.md#what-streams-cost) has the careful figures.

| A router's share of a core | Rust | Python |
|---|---|---|
| 400 idle streams, on trunks | 18% | 31% |
| And the held call is not asked after | 2.2% | 2.8% |
| 19,200 with a silence of 30 s | 82 and 108% | |
| And a late answer does not make a trunk busy | 39% | |

- **I thought that trunks would cure the idle cost.** With one stream to each peer there is nothing to share. The cost was the lane's: it asks after a slow call every 40 to 80 ms, in case its answer was lost.
  A call can now say that its server holds it (`Endpoint::for_long_polls`). It then takes no place in a window, and does not lengthen the retry timer of the steps that go to the same server. On a trunk that has been idle for a second it is not asked after during its hold.
  The price is that a lost packet delays the next item by up to a hold.
- **A backlog fed itself.** In a large fleet some answers were 100 ms late. The trunk then pinged, took the ping's answer for traffic, and had its next call of 1.6 s asked after twenty times. Lateness is now a part of the hold, and a ping is no traffic.
- On the lane of bundles each held call needed a handshake, since a session was trusted from when a call left and not from when its answer did.

## Against the design before

The old design is bcfcbf23, and the new 0d336dd4. They ran in turn, three times, on 32 idle cores, with the rows of one run side by side on cores of their own. Each cell has the three runs.

| | Before | Trunks | Trunks on the lane of bundles | pyzmq, beside trunks |
|---|---|---|---|---|
| Python: us a token, 256 streams | 50, 61, 53 | 19, 21, 21 | 20, 22, 21 | 28, 26, 28 |
| Rust | 16, 21, 20 | 11, 10, 10 | 10, 11, 10 | |
| Python: median ms, 1,024 streams | 12.9, 26.9, 20.6 | 11.4, 12.1, 11.2 | 11.5, 11.9, 12.2 | 12.8, 13.7, 14.1 |
| Rust | 8.4, 12.4, 12.2 | 4.0, 3.7, 3.8 | 4.2, 3.9, 3.5 | |
| Python: % of a core, 400 idle | 52, 61, 57 | 3.9, 4.3, 4.0 | 6.3, 5.3, 6.4 | 0 |
| Rust | 35, 40, 37 | 3.2, 3.0, 3.6 | 4.5, 4.6, 4.9 | |
| Python: 19,200 idle | | 45, 50, 48 | 83, 76, 85 | |
| Rust | | 39, 43, 42 | 48, 49, 49 | |
| Five streams from each of 50 servers: P99 ms alone | 0.8, 0.6, 0.7 | 0.8, 1.7, 0.9 | 0.9, 0.9, 1.0 | |
| In a flood of 9.4 Gbit/s | 0.9, 0.9, 1.0 | 1.6, 1.7, 1.9 | 1.6, 2.0, 1.6 | |
| Their us a token, alone | 90, 82, 85 | 166, 179, 164 | 139, 129, 138 | |

**Trunks lost with few streams to each server**, which I had not expected. Five pulls and their answers had shared a packet each way, and one thread read them. A trunk fetches an engine's step in two calls, since the first token leaves alone, and each passes three threads.
Two causes were then removed. These are two runs each, of 20 such servers on a busy machine, and the table above was not run again:

| us a token, at the reader and the server | |
|---|---|
| As above | 68 + 52, 72 + 51 |
| The trunks' thread does not poll the socket while it waits | 52 + 52, 61 + 58 |
| And a held call is asked after only once it is later than the last two were | 39 + 46, 41 + 50 |

Holding the first token until its runtime has run its other tasks would save the second call. It was not built, since a handler that writes and then computes would keep its token from leaving.

An idle trunk is now one packet each way for each hold, and 400 of them are 1,000 calls a second. The rest of the idle cost is that of a call, about 32 us here. For 19,200 under a quarter of a core it must fall to 20 us, or a call must be held for longer than 1.9 s.

## Python

A reader's wait was two operations, a coroutine and an entry in the completion queue for each item. It is now one native poll and one future. All the items of a batch ring the loop once.
What is left is mostly the interpreter's: the same generators and readers with a queue between them, and no transport at all, cost half as much.

## What is given up

- A stream that is still sending after its `Open` waits one more round trip for its first `Push`.
- A client's streams share one thread, which copies their long batches.
- Streams of this release and of earlier ones cannot talk. The newer client says so. The older one can only say that the method is unknown, so the server logs a warning.
