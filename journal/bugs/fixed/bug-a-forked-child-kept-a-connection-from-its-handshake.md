# A forked child kept a TCP connection that had been in its handshake

Found as: an independent review of 0e476101, lane-8

## How it showed

A server with `tcp=True` forked workers while callers connected, and was later killed and started again. About 30 of 32 callers could not reach its successor 20 s later.

## Cause

A socket was hidden from `fork` only after its handshake. A child that had a copy kept the connection open, and its kernel went on acknowledging.

## Fix

`listen` and `connect` give only a `Stream`, which is hidden from its start. That covers TLS's connections too. A `fork` in the microseconds between a system call and the listing of its descriptor still gets a copy, and [the caller then replaces that connection](bug-a-connection-that-broke-beyond-a-proxy-was-kept.md).

## Test

    cargo test -p lanebreak --test tcp a_child_of_fork

## Cost

A connection takes a second descriptor for a moment.
