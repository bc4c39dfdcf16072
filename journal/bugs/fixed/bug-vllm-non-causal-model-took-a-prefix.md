# A non-causal model could take KV that was made for a shorter prompt

Found as: reading the code

## How it showed

It was read, and the stand-ins then showed that such an engine is let in. An offer serves any prompt that extends its own, but in such a model a token's KV depends on the tokens after it.

## Cause

`check_engine` looked at the kind of each layer, and not at its `non_causal`.

## Fix

Such engines are refused at the start, by name. vLLM turns off its own prefix cache for them, for the same reason.

## Test

`test_other_engines_are_refused_by_name` in `crates/python/tests/test_vllm_parts.py`: `scripts/test-python -k non-causal`. No such model was run.

## Cost

Those models cannot use the connector.

## Review

An independent review saw both cases of the test fail without the fix. It read vLLM 0.32.0: `use_non_causal` and a layer's `non_causal` are the names that it has. It ran no such model either.
