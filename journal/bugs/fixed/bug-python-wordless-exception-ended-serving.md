# An exception that could not be put in words ended the serving

Found as: python-4

## How it showed

`str()` of a `KeyError` raises if its key has over 4,300 digits. Sixteen such requests killed every handler thread, and one was enough for an `AsyncEndpoint`.
A `Status` with no `code` did the same, and so did a filter of the log that raised.

## Cause

`report` ran the application's code unguarded, inside the `except` of the loops that serve.

## Fix

All such code runs within `contained()`, there and in the thread that logs warnings. The caller is told at least the exception's type.

## Test

`crates/python/tests/test_handlers.py`: `scripts/test-python -k test_handlers`.

## Cost

None known.

## Review

An independent review read the fix, and saw a test fail without the guards in `report`.
