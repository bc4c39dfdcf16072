# A Python generator ran on the first of several requests, and its client was told of success

Found as: reading the code

## How it showed

A client in Rust sends a stream of requests to a method that Python serves. The generator saw the first, and the rest were dropped without a word.

## Cause

A generator takes one request, and nothing looked whether more followed.

## Fix

A generator starts only after the end of the requests. A second request fails the stream, and the generator never runs.

## Test

`test_a_generator_is_not_run_on_the_first_of_several_requests` in `crates/python/tests/test_streams.py`: `scripts/test-python -k several_requests`.

## Cost

A client that opens a stream both ways to such a method must finish its requests before it gets a response. `stream` and `call` always did.

## Review

An independent review saw the test fail without the fix. The generator did not run when the second request was empty, had 3 MiB, came 1.2 s late or was one of 50, nor when the client cancelled, timed out or died after its first.
