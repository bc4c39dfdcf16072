# Under LMCache, a request for statistics killed the engine

Found as: an independent review, engines-8

## How it showed

A client asked for `cached_token_stats`, and hung up while it was queued. The engine died of an assertion.

## Cause

LMCache reads those from a record that it makes only as a request is scheduled.

## Fix

The connector makes that record first.

## Test

    scripts/test-python -k request_for_statistics

## Cost

None.
