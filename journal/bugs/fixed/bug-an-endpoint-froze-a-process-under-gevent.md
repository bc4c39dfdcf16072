# Under gevent, making an endpoint froze the process

Found as: an independent review

## How it showed

After `gevent.monkey.patch_all()`, `lanebreak.Endpoint()` never returned, and Ctrl-C did not end it. gunicorn's gevent workers patch in this way.

## Cause

The package's threads had become greenlets on the one real thread, and the first of them blocked in native code.

## Options

1. **Refuse**, with an error that names the patching.
2. **Start real threads.** A call would still stop every other greenlet for up to two seconds, and handlers would run where the application's sockets and queues cannot be used.
3. **Keep the greenlets, and wait through their hub**, which was kept. It is the only one that was built.

## Fix

`_threads.py` starts every thread. If `threading` is patched, it gives the real thread a `Hub`, which drains a completion queue as an event loop's `Reactor` does. Operations, the inbox, the log, returned buffers and slow steps all wait through it.
A Ctrl-C that lands in one of the package's greenlets is passed to the main one, and that greenlet goes on, so the program can still drain.

Making or closing an endpoint, and resolving a `Service`'s members, still hold the real thread while they last.

The guides had a server wait in `signal.pause()`, which neither library patches, so such a server never answered. They now use `threading.Event().wait()`.

A child of `fork` hung the test under eventlet, whose hub shares its epoll with the parent. Plain sockets hung alike, and not once the child called `eventlet.hubs.use_hub()`. The test does so too.

## Test

`crates/python/tests/test_greenlets.py`, under both libraries. By hand, one gevent worker of gunicorn served 100 requests at once in 0.17 s, each with a call of 0.1 s.

## Cost

Without patching, a wait reads one thread-local value. With it, the endpoint's own thread reads the replies. On loopback, with a development build on a busy machine, in three runs each:

| | Median of a lone call, µs | 99th percentile, µs | 2,000 greenlets, each with a call of 0.1 s |
|---|---|---|---|
| Unpatched | 60, 59, 71 | 99, 95, 133 | |
| gevent 26.9 | 107, 128, 126 | 540, 613, 588 | 0.34, 0.43, 0.44 s |
| eventlet 0.41 | 142, 141, 164 | 594, 619, 691 | 0.65, 0.78, 0.79 s |
