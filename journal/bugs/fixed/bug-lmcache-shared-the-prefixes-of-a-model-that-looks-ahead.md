# Under LMCache, a model that attends both ways shared its prefixes

Found as: an independent review, engines-6

## How it showed

One engine served a prefix language model. The second of two prompts with the same start got wrong tokens (P103).

## Cause

Only the other connector knew that such KV depends on later tokens.

## Fix

Both ask `is_causal`. Under LMCache each request of such a model has a salt of its own.

## Test

    scripts/test-python -k attended_both_ways

## Cost

Such a model's KV is still stored, and never loaded.

## Review

An independent review found that a loaded prefix killed an engine with MEAN pooling (tokens-2). A pooling model now shares only if vLLM's own prefix cache supports it.
