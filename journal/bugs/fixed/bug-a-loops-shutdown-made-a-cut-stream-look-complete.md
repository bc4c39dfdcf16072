# The shutdown of an event loop made a stream that it cut look complete

Found as: an independent review

## How it showed

An `AsyncEndpoint` served an endless generator, and its program ran `loop.shutdown_asyncgens()` before it closed the endpoint. The client's loop over the stream ended with no error, after 37,760 items.
So it did when the program cancelled every task, and the generator caught `CancelledError`.

## Cause

A generator that has been closed, or that has caught its cancellation, says "no more", and that was passed on as the stream's end.

## Fix

Each stream's task keeps a generator of its own suspended, whose closing fails the stream. That also covers a handler which relays another generator.
A stream is not finished if the task that watches it has been cancelled too, as only a cancellation of every task does.

## Test

`test_a_stream_that_the_shutdown_of_its_loop_cuts_never_looks_complete` in `crates/python/tests/test_streams.py`. Its three cases failed before.

## Cost

One more generator for each stream. It was not measured.

## Review

An independent review undid the fix, saw the three cases fail, and ran them twenty times with it beside other work. By reading, a loop closes all its generators in one turn, so the stream cannot finish between the two closings.
