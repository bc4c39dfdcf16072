# Under gevent, a signal's exception made every later call hang

Found as: an independent review of 0e476101, clients-1

## How it showed

A time limit by `SIGALRM` raised `TimeoutError`, as job queues do. Once that landed in one of the package's greenlets, no call of the process ever ended.

## Cause

The greenlet that wakes all others was started again only after `KeyboardInterrupt` or `SystemExit`. So were those that run handlers.

## Fix

Each is started again after any exception but a kill, and the exception goes where gevent or eventlet sends that of any greenlet.

## Test

    scripts/test-python -k signals_handler_has_raised

## Cost

None.
