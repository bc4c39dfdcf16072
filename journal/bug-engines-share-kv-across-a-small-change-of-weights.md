# Engines whose weights differ only a little, under one name, share KV

Found as: an independent review

Status: open

## How it showed

With stand-ins: after one weight of 8 MB had changed, a vLLM engine had the same facts as before. By reading, these also pass for the same weights:

- A branch of a hub that has moved, for SGLang and for adapters, and weights in an object store or a folder further down.
- Between a prefill and a decode engine, adapters with the same name and path.
- Weights that are replaced while the engine runs, unless its cache is then reset (LMCache) or cleared (SGLang).

## Cause

An engine shows its connector where the weights came from, and not the weights.

## What was tried

[Samples of the files, and the commit of a hub](bug-engines-shared-kv-across-weights.md), tell apart what training changes. Hashing the files whole was not tried: each rank would read the whole model again as it starts.
Give other weights another path, or another tag.

## Test

The case `a weight` of `test_engines_differ_in_the_weights_that_one_path_held` in `crates/python/tests/test_vllm_connector.py`, which is expected to fail: `scripts/test-python -k one_path_held`.

## Cost

None, since nothing more was changed.
