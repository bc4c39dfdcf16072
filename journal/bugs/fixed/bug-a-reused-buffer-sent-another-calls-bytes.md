# A handler that reused its array gave callers another call's bytes

Found as: an independent review

## How it showed

Each of a Python server's threads filled an array of its own and returned it. Between 160 and 234 of 320 successful calls had another call's bytes. The guides only warned of it, for Go too.

Looking for the same mistake found more, which no guide warned of, and which spoilt even messages of 100 bytes:

- An `async` handler's response was read one turn of the loop after its return, when other handlers had run.
- `asyncio.gather` of calls that each filled one array sent the last contents in all of them. So did a step whose generator did that.
- Go put a short response in a batch, and read it after the handler's context had ended.

## Cause

A buffer was read in place after the application had got control back, and nothing told the application when that had ended.

## Fix

Memory that the application can still write to is copied as it is handed over, unless it is lent by name. [The decision](../../decisions/which-buffers-are-copied.md) lists every such place, the options and the cost.

## Test

`crates/python/tests/test_reused_buffers.py` and `go/snapshot_test.go`.
