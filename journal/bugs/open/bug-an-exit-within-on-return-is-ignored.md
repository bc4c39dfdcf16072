# An exit that lands in an `on_return` is ignored

Found as: an independent review of 0e476101, clients-11

Kind: Restarts, failover and the rest

Users see: Under gevent, a Python server that lends its responses can ignore a SIGTERM whose handler calls `sys.exit`. It prints "Exception ignored in", and serves on until it is signalled again.

## How it showed

A busy server's `on_return` only put a buffer back into a queue. About one SIGTERM in twenty was ignored, and that buffer was not put back. With copies in place of `Lent` messages, none was.

## Cause

Under gevent an `on_return` runs on the main thread, where signals' handlers run too. `Held::end` in `crates/python/src/loan.rs` gives every error of an `on_return` to `write_unraisable`.
By the code, a Ctrl-C is lost there too, whenever the main thread runs an `on_return`.

## What was considered

Raise `KeyboardInterrupt` and `SystemExit` again, once the other notices have run. Nothing was built.

## Test

Its `on_return` raises the signal itself.

    scripts/test-python -k exits_within_an_on_return
