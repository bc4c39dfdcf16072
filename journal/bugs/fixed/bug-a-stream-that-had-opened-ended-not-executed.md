# A stream that had opened, or had sent items, ended "not executed"

Found as: a review of the fix of bindings-2 and bindings-3

## How it showed

`recv` gave *not executed* if a handler returned `NotStarted` after `open` had returned. Q57 says that only `open` can, and had been reworded to allow it.
A handler that sent an item and then returned `NotStarted` was believed too. Its item was dropped, and a service would have run the stream again on another member.

## Cause

[`NotStarted`](bug-a-python-stream-that-never-started-was-called-executed.md) became the stream's end whenever it came, and whatever had come before.

## Fix

A `Receiver` never says *not executed*. It says *unknown*, as of any stream that its server gave up, which is true too. Q57 has its first words again.
`Client::call` and Python's clients show no opening apart from the first item, so they still get the refusal, however late it is.

A pipe that has had an item turns a refusal into a handler's failure. That is under its lock, so it holds at both ends, and for a sender on another task.

Making `open` wait until the handler has started was not built. A handler may wait for requests that its client sends only after `open`.

## Test

    cargo nextest run -p lanebreak-stream starts::

## Cost

A Rust client of `stream` or `open` is told *unknown* of a Python generator that was refused after waiting for over 0.3 s.
