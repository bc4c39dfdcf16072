# A buffer was still written after Ctrl-C had ended its call

Found as: python-6

## How it showed

With signals in the first milliseconds of a `step_into`, the buffers changed after `KeyboardInterrupt` in 44 to 197 of 400 tries. `arrivals(...).close()` before
the first result also returned while the lanes had the requests.

## Cause

Python runs a signal's handler as a native call returns, so between the start of an operation and the wait for it. A dropped operation was cancelled, but not waited for,
and one in a local variable lived on in the traceback.

## Fix

An operation that is dropped waits for its buffers. Python never names one outside a `with`, whose exit is native and does the same. A blocking `arrivals` is native throughout.
An awaited `arrivals` that is interrupted outside a wait is still open, and has its requests until it is closed.

## Test

`crates/python/tests/test_interrupts.py` raises at each place where a signal's handler can run, in every method that lends a buffer: `scripts/test-python -k test_interrupts`.

## Cost

None known. Not measured.

## Review

An independent review interrupted 2,270 calls, steps, transfers and batches with real signals, and cancelled 2,390 tasks. Each buffer was free at once, and none was written afterwards.
In 56 programs it dropped unread `arrivals` at exit, in cycles, on daemon threads, in a forked child and under a passing exception, with no crash or hang. The package's tests also passed on Python 3.10. None later than 3.11 was tried.
