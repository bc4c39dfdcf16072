# A server whose event loop had closed took requests that it would never run

Found as: an independent review

## How it showed

An `AsyncEndpoint` was built in one `asyncio.run`, and the program went on in another. Calls ended "outcome unknown", and a stream with no timeout still waited after 12 s. `handle` on the live loop was accepted, and not served. Nothing was logged.

## Cause

Only a reader on the first loop took from the inbox. Once that had gone the inbox stayed open, so a closed loop looked like a blocked one.

## Fix

Only those who take from an inbox keep it, and a loop drops its readers as it closes. The inbox's drop then refuses what waits and what comes later as `Draining`, fails the streams that had begun, and fails `/readyz`.
The next loop that uses the endpoint gets a new inbox. A loop that is only stopped may run again, and keeps its handlers.

The warning comes with the first refusal. At the close it would be printed by every program that ends without closing its endpoint.
To refuse for good would be simpler, but building in one `asyncio.run` and serving in the next is a natural thing to write. asyncio has no hook for a loop's close, and polling `is_closed` would need a thread.

While the application keeps a traceback that passes through the loop's reader, as that of a Ctrl-C may, the inbox is not dropped. A later loop replaces it all the same.

## Test

`crates/python/tests/test_closed_loops.py`.

## Cost

Each request takes one more lock, and each call of a serving `AsyncEndpoint` asks its loop whether it has closed. Neither was timed.
