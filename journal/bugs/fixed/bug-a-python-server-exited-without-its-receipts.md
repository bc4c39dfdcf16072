# A Python server exited without the receipts of messages that it had run

Found as: an independent review, a part of again-3

## How it showed

A threaded handler set an event, and the main thread returned without `close`. The one-way message ended *unknown*, 6 times of 6. At 44806875 it succeeded.

## Cause

A receipt [waits for a sign of its handler's start](bug-a-one-way-message-succeeded-before-its-handler-began.md), and a close sends those that wait. But a daemon thread's frames keep its module's globals, so the endpoint was never dropped.

## Fix

After the last `atexit` handler, no other handler starts, and the exit waits for the receipts while the handlers' threads can still run. When the interpreter has ended, each endpoint that serves is closed.

Closing alone would have confirmed a message whose thread was killed before its handler's first line. Closing sooner would have failed the calls that a `__del__` makes.

## Test

    scripts/test-python -k makes_the_interpreter_exit

## Cost

Such an exit takes up to 50 ms longer.
