# A decoder loaded the KV of another adapter that had the same name

Found as: python-7

## How it showed

`support` was `/adapters/v1` at the prefill engine and `/adapters/v2` at the decoder, and all the prompt's tokens were loaded.

## Cause

The prompt's digest had only the adapter's name. It also left out which places of a prompt are tokens and which are embeddings.

## Fix

It has the adapter's path too, as vLLM's own hashes do, and that mask.

## Test

`test_an_offer_is_of_no_use_to_another_adapter_of_the_same_name` in `crates/python/tests/test_vllm.py`: `scripts/test-python -k of_no_use`.

## Cost

An adapter must have the same path on both engines, or its requests are recomputed. Every digest has changed, so an engine from before this and one from after recompute too.

## Review

An independent review compared the digest with the keys of vLLM 0.32's own block hashes, and found each of them in it. It saw the test fail without the path.
The stand-in adapter of an older test gained a path, and that test is as strict as it was. No real adapter was run.
