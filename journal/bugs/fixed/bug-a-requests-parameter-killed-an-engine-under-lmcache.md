# One request's parameter killed an engine under LMCache

Found as: an independent review of 0e476101, kv-7

## How it showed

A completion with `"lmcache.max_offload_tokens": "512"` got status 500, and the engine exited.

## Cause

LMCache compares the client's value with an integer, inside vLLM's scheduler. The connector passed it on.

## Fix

A limit that is no integer counts as 0, with a warning. The review proposed to drop it, but its client has asked for less to be stored, and not for all. A client's `lmcache.hint.*` are dropped too: they are the engine's own word to LMCache's server, which takes them for integers.

## Test

    scripts/test-python -k limit_or_hint

`scripts/check-vllm-lmcache` gives a real engine each parameter that LMCache 0.5.7 reads, in five types. It costs nothing.
