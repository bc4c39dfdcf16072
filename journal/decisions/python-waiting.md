# How Python waits, and how requests reach it

## The problem

On the test machine, a sleeping thread takes tens of microseconds to wake, and a call passes four threads: the caller,
two express lanes and the handler. The lanes may not run Python, so they cannot run handlers inline.

## What was chosen

- No Tokio and no bridge thread. Whatever Python waits for is one Rust future, which Python polls itself. A thread
  polls for 200 us without the GIL and then parks, looking for signals every 20 ms. An event loop has one eventfd,
  which a waker writes to. The LMCache connector hands that same eventfd to LMCache.
- Of the handler threads, one polls the inbox for 200 us, so that a steady stream of requests wakes nobody.
- `Handler::deferred` counts a request as executed when it is queued. A request that expired behind a busy interpreter
  would then have been reported as executed without having run, and the queue had no bound. The library got
  `Handler::queued`, whose `Job` starts only when Python takes it.
- The extension is behind a Cargo feature, so the workspace has one lock file and builds without Python.

## What it gives

[docs/python.md](../runs/figures-from-the-guides.md#python) has the figures. Polling is most of the lead: a call that takes 16 us back
to back takes over 200 us after a millisecond of idleness.

An event loop at first always slept in `epoll`. It now keeps a callback ready for 0.4 ms after each call, so that it polls
while its other tasks still run. Back to back, the median fell from 105 and 106 us to 45. A millisecond apart nothing
shows through the noise: 227, 234, 257 and 230 us without it at the client, and 198, 196, 326 and 268 with it, run in
turn. There the time goes on waking two lanes and the server's loop. Having a blocked thread poll for 0.4 ms showed no
gain either, and was taken back. Having both it and the lanes poll for 0.4 ms gave, in six runs of each in turn, 146 to
165 us against 121 to 166 for threads, and 150 to 191 against 172 to 224 for asyncio, which is not worth the CPU.

## Reading where the call is waited for

All of that polling went when [the thread that waits took over the work](the-thread-that-waits.md). A blocking call then read its own reply. But a
reply for asyncio, and a request for any Python handler, still woke the endpoint's thread, which woke Python's. A call had up to four wakings where two would do.

The library's answer is `Reader`: one epoll descriptor over the calling sockets or the serving ones, and `read`.

| Option | Why not |
|---|---|
| Give out the sockets | Eight descriptors for each `add_reader`, and closing would have to wait for the loop to let go of them |
| One reader for both kinds of socket | Handler threads would wake for replies that a blocking caller is already asleep on |
| Have the loop poll, as a blocking thread does | It holds the GIL while it does so. That was the old design, at four times pyzmq's processor time |
| Leader and followers among the handler threads | The leader must wake a follower before each handler, in case that is slow. With all of them in one edge-triggered `epoll_wait`, the kernel wakes one, and the next is free |

A reader needs no new rule for taking over. It leaves the same signs as a Tokio task, and the endpoint's thread rings it where it would wake that task. A call counts on a reader only if
it is polled on the thread that made the reader, so a second loop or thread never waits for the first.

The hand-off is 701262e, and the reader is 8cba244. Both by `calls.py --gap-ms 1 --seconds 2` on a Zen 3, in turn. Each figure is Lanebreak's over pyzmq's in the same run.

| | P50 | P99 | Processor time |
|---|---|---|---|
| Threads, hand-off | 0.74, 0.78, 0.71 | 1.10, 1.06, 1.04 | 1.25, 1.31, 1.22 |
| Threads, reader | 0.41, 0.52, 0.39 | 0.68, **1.32**, 0.90 | 0.85, 1.05, 0.81 |
| asyncio, hand-off | 0.71, 0.66, 0.55 | 0.73, 0.80, 0.66 | 0.81, 0.79, 0.69 |
| asyncio, reader | 0.42, 0.39, 0.56 | 0.38, 0.51, 0.52 | 0.52, 0.54, 0.67 |

One run of each on a Xeon agreed: P99 went from 1.02 to 0.47 for threads, and from 0.88 to 0.63 for asyncio.

The blocking call's own P99 hardly moved on the Zen 3: 389 to 451 us, from 406 to 436. It is about the 200 us of a poll above a call that sleeps. So the likely cause is a
server that is woken on the poller's core, which only one machine can have. That is not proved.

Back to back, asyncio takes 150 to 215 us, where the loop that stayed awake took 45 on a Xeon. That is the price of an idle loop that costs nothing.
