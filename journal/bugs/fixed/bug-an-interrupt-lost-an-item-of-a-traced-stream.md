# An interrupt lost an item of a Python stream, which then ended as whole

Found as: an independent review of 0e476101, bindings-4 and clients-9

## How it showed

A signal's handler raised while a stream of `lanebreak.otel` was read. The program caught that and read on. In 225 of 400 streams an item was missing, and the end was clean (P46, P47). `arrivals` and asyncio had the same wrapper.
On Python 3.10 the same happened to a plain `AsyncEndpoint`.

## Cause

The tracing wrapper ran Python code after it had taken the item. An exception there dropped the item, and left the source open.
`Each.__anext__` tested for the end after its `try`, and Python 3.10 runs signals' handlers at any jump.

## Fix

A caller's source has no wrapper. `Source.observe` calls the span from within the wait, so an exception there cuts the source short, as any failed wait does. Of 200 interrupted streams, all then raised `CutShort`.
A handler's iterator keeps its wrapper, since any exception fails that stream.
`Each.__anext__` returns its item from within its `try`.

## Test

    scripts/test-python -k 'with_one_missing or with_an_item_missing'

## Cost

A span no longer shows the error of a wait that a signal's handler has ended.
