# A one-way message succeeds while its handler's thread stands still

Found as: what is left of [names-3](../fixed/bug-a-one-way-message-succeeded-before-its-handler-began.md)

Kind: Lost data

Users see: `send` can succeed before its handler's first statement has run, if the server's thread is stopped for 50 ms at just that point. A crash of the server then loses the message.

What to do: Use `call` for anything that must not be lost. Even a `send` whose handler has started is lost if the server crashes before the handler is done.

Proof: `send` must succeed while a slow handler is still running, so the library has to answer without hearing from the handler. A thread that stopped just before the handler's first statement looks the same as one that is inside it.

Other tools: A TCP `send` succeeds even if the receiving program never reads the bytes (tried).

## Cause

A message must succeed while its handler still runs, and a plain function gives no sign that it has been entered. So the library goes by time (P16).

## What was tried

The fix for names-3 waits for a sign wherever there is one. Nothing can be exact for the rest: the library's last instruction comes before the handler's first, and a thread can stop between any two.
The thread's state in `/proc` was considered and not built. It cannot tell a handler that sleeps from a thread that waits for Python's lock, and says nothing of a goroutine.

## Test

An expected failure in `crates/lanebreak/tests/api/one_way.rs`.

    cargo test -p lanebreak --test api stands_still
