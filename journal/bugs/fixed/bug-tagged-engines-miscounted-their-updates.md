# Tagged engines miscounted their updates

Found as: an independent review, engines-5

## How it showed

A trainer had updated a prefill engine twice and its decoder once, with no request in between. They shared KV, and the tokens were neither's (P102).

## Cause

All alterations since the last request counted as one update, and those after an update that vLLM knew of as none. A tagged worker in a process of its own counted nothing.

## Fix

Each call of `load_weights` and each change of a parameter counts, unless it happens within an update that vLLM runs. Workers compare counts of their own too.

## Test

    scripts/test-python -k no_request_came_between

`test_an_update_that_a_tagged_engine_was_told_of_counts_once` now loads within the update, as vLLM does, and not after it.

## Cost

Engines whose trainers split the same update differently stop sharing. Under LMCache, a tagged engine that has been updated no longer finds even its own KV.

## Review

An independent review updated both engines between a prefill and its decode (tokens-1). The workers' counts were then equal, and the old KV was loaded. A worker now ends its offers when its count changes: `test_new_weights_end_the_offers_that_were_computed_before`.
