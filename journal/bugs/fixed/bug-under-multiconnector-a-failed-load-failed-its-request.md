# Under `MultiConnector`, a failed load failed its request

Found as: an independent review, engines-2

## How it showed

A decoder answered HTTP 500 when its prefill engine died, though it logged that it would recompute (P100).

## Cause

The connector set the policy in its own copy of the settings, which vLLM's scheduler never reads.

## Fix

It also sets the scheduler's own flag, as each request is added.

## Test

    scripts/test-python -k copy_of_the_settings

## Cost

The other connectors of that engine recompute too.
