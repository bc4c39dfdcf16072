# Lending Python's buffers to the lanes

## The problem

A 64 MB array must be sent or filled in place. The lanes drop a message whenever they have done with it, on their own
threads, and ending a buffer's export takes the GIL: PyO3's `PyBuffer` takes it in its `Drop`. A lane that waited for
the GIL would stall every call for as long as Python computes.

Keeping the object alive is not enough, either. LMCache passes memoryviews over raw addresses in its own arena, and
gives that memory to another chunk as soon as it is told that a batch failed. A packet written after that corrupts
somebody else's data. And a request that its caller overwrites after cancelling could arrive as a mixture.

## Options, by reasoning; only the last was built

- Copy every message. Simple, but the promise is no extra copy.
- Let a worker take the GIL and drop the buffer. The memory stays valid, but nobody knows when the writes stop.
- Count loans. The lanes get a pointer and a counter. An operation ends only when its result has come *and* the count
  is zero, on every path: success, error, Ctrl-C, a cancelled task. The waiter then ends the exports, holding the GIL
  anyway. Responses have no waiter, so a janitor thread ends theirs. Messages of 8 KiB or less are copied.

## What that needed of the protocol

A cancelled call kept its buffers until the server's verdict, which from a frozen peer means two seconds, with the
event loop blocked meanwhile. Now cancelling stops the sending and drops the receiving buffer at once, and only the
verdict is waited for. The price: a response that crosses the cancellation of a `call_into` ends as "interrupted".

## What went wrong

The janitor was first started from Rust, on the first loan, by calling `threading.Thread.start`. The test that exits
the interpreter with calls under way failed once, on two cores, and then not in 200 runs; its exit code was not kept.
The suspect: an exiting interpreter kills a daemon thread when it next wants the GIL, and that one could be inside
`start`, above Rust frames. A program that holds it there crashed each time it was run. Python now starts the
janitor, and that program is a test.

That mended one case of many. Native code also calls Python to adapt a tensor, to read a `Path`, and whenever ending an
export runs its owner's `__del__`. Four programs that exit with a daemon thread in one of those places all crashed.
Moving each call up into Python would have left the last, so the exit now waits instead (`src/exit.rs`): for threads
that are in such a place, and for two seconds at most. Those that come later sleep for ever, as Python 3.14 has them do.
An ordinary `atexit` handler would be too early, since handlers that run after it may still need the daemon threads. So
it is done when `atexit` drops its handlers.

One case was left, at first only by reasoning: on 3.11, the garbage collector can start while PyO3 builds a tuple or an exception
for us, and run somebody's `__del__` there. A program that makes a collection slow did crash at exit, in 4 or 5 of 14 settings. PyO3 makes
exceptions after our code has returned, so shielding each place was not possible. The exit now stops automatic collections and waits
for one that is under way (`_exit.py`), and all 14 pass.

## Transfers

A transfer's pieces were each copied once: behind a header to push, and out of a message to pull. Both were gaps in the
Rust API. A request can now begin with a preface, which costs a copy of only the packets that it reaches into. The cache's
way, a ticket as the method, needs the endpoint's one handler for other methods. To pull, four calls at once fill windows
of one buffer. Safe Rust cannot lend parts of a buffer that it knows only as `AsMut` to other threads, so that is
`udp/src/divided`. The safe choices were one piece at a time, or a lock for every packet; neither was built.
