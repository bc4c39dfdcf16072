# In Python, a stream looked complete after one wait for an item was given up

Found as: python-5

## How it showed

`asyncio.wait_for(anext(tokens), t)`, called again after a timeout, got two of five tokens and then a clean end. So did a blocking stream after a signal, `arrivals`,
and any of them after an error or a `close`.

## Cause

They were generators. The exception cancelled the stream and finished the generator, and a finished generator says "no more".

## Fix

One native `Source` says "no more" only after it has given everything. Whatever else ends it, it raises `CutShort` from then on.

## Test

The tests of `crates/python/tests/test_streams.py` with `complete` in their names: `scripts/test-python -k looks_complete`.

## Cost

`stream` and `arrivals` keep the methods of generators, but `inspect.isgenerator` and `inspect.isasyncgen` no longer know them. Speed was not measured.

## Review

An independent review gave up waits at random and interrupted readers with real signals. Every stream that ended cleanly had all its items.
It checked the two changed lines of `test_failover.py`, which only choose between the awaited and the blocking form, and assert what they did.
