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

[docs/python.md](../docs/python.md#speed) has the figures. Polling is most of the lead: a call that takes 16 us back
to back takes over 200 us after a millisecond of idleness.

An event loop at first always slept in `epoll`. It now keeps a callback ready for 0.4 ms after each call, so that it polls
while its other tasks still run. Back to back, the median fell from 105 and 106 us to 45. A millisecond apart nothing
shows through the noise: 227, 234, 257 and 230 us without it at the client, and 198, 196, 326 and 268 with it, run in
turn. There the time goes on waking two lanes and the server's loop. Having a blocked thread poll for 0.4 ms showed no
gain either, and was taken back. Having both it and the lanes poll for 0.4 ms gave, in six runs of each in turn, 146 to
165 us against 121 to 166 for threads, and 150 to 191 against 172 to 224 for asyncio, which is not worth the CPU.
