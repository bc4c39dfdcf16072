# A one-way message succeeds while its handler's thread stands still

Found as: what is left of [names-3](../fixed/bug-a-one-way-message-succeeded-before-its-handler-began.md)

Kind: Lost data

Users see: If a server's thread stands still for 50 ms between taking a one-way message and its handler's first statement, the message succeeds. A crash just then loses it, as one after that statement would.

## Cause

A message must succeed while its handler still runs, and a plain function gives no sign that it has been entered. So the library goes by time (P16).

## What was tried

The fix for names-3 waits for a sign wherever there is one. Nothing can be exact for the rest: the library's last instruction comes before the handler's first, and a thread can stop between any two.
The thread's state in `/proc` was considered and not built. It cannot tell a handler that sleeps from a thread that waits for Python's lock, and says nothing of a goroutine.

## Test

An expected failure in `crates/lanebreak/tests/api/one_way.rs`.

    cargo test -p lanebreak --test api stands_still
