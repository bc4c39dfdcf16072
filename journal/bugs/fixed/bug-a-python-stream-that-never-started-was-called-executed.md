# A Python stream that never started was called executed

Found as: an independent review, bindings-2, bindings-3 and mixed-3

## How it showed

Long calls that waited for a thread ended `HandlerFailed` when their server was forgotten without `close`. So did 169 of 400 when the process could start no more threads. None had run.

## Cause

A stream's handler in Rust only passes it to Python. Once the `Open` was answered, that handler could end it only by an error of its own, which means *executed*. Earlier cases had each been worked around, by waiting for a timer or queueing again.

## Fix

A handler may end its stream with `NotStarted`, and its client is told *not executed*. The binding does so for every stream that it drops before its generator starts.
At first that [broke a promise](bug-a-stream-that-had-opened-ended-not-executed.md) to Rust's clients.

## Test

    scripts/test-python -k 'gets_no_thread or server_is_forgotten'

## Cost

None. The wire already had both endings.
