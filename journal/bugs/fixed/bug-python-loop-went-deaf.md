# One exception made an `AsyncEndpoint` deaf, and other calls on its loop never ended

Found as: python-3

## How it showed

After a plain handler raised `CancelledError`, every later call timed out. After Ctrl-C in a handler, an unrelated call never ended when the loop ran again.

## Cause

The loop over requests caught only `Exception`. Whatever else passed through the reactor lost the tokens that it had collected, each of which was some call's only wake-up.

## Fix

Any exception of a handler's goes to its caller, and only `KeyboardInterrupt` and `SystemExit` go further. After any exception the reactor runs all its callbacks again, and each bears a false alarm.

## Test

`crates/python/tests/test_handlers.py`, and `test_calls_end_and_serving_goes_on_wherever_an_event_loop_is_interrupted` in `test_interrupts.py`:
`scripts/test-python -k "test_handlers or serving_goes_on"`.

## Cost

None known.

## Review

An independent review read the fix, and saw a test fail when the reactor does not ring every token after an exception.
