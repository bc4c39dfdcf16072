# An endpoint never served once its first `handle()` had raised

Found as: python-10

## How it showed

`handle(b"echo", f)` raised `TypeError`. `handle("echo", f)` then succeeded, but every call timed out.

## Cause

Only handler number 0 started the serving, and the failure had used that number up.

## Fix

The endpoint notes whether it is serving, and each `handle` that succeeds starts it if it is not.

## Test

`test_an_endpoint_serves_though_its_first_handler_was_refused` in `crates/python/tests/test_handlers.py`: `scripts/test-python -k first_handler`.

## Cost

None known.

## Review

An independent review saw the test fail without the fix. It had a first `handle` fail in seven ways, and an `AsyncEndpoint`'s for want of a loop. Each endpoint then served.
