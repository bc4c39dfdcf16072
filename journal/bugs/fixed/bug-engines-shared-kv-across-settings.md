# Engines whose settings gave different KV shared it

Found as: reading the code

## How it showed

It was read, and then shown with stand-ins. Two vLLM engines that differed in `hf_overrides` or `max_model_len`, either of which can change the rotary scaling, had equal layouts.
Two SGLang engines that differed in `--json-model-override-args`, `--revision` or quantization had equal keys.

## Cause

Both compared what shapes a page, and only some of what fills it.

## Fix

The vLLM connector also compares each entry of the model's resolved configuration, and the settings for the model, media and adapters that `_layout.py` lists.
SGLang's keys have a digest of the settings that `sglang.py` lists. Both lists come from reading the engines' source.
LMCache makes its own keys and shows its connector no settings, so [that part has a fix of its own](bug-lmcache-shares-kv-between-unlike-engines.md).

## Test

`test_engines_differ_by_name_in_each_setting_that_decides_the_kv` in `crates/python/tests/test_vllm_connector.py`, and `test_only_engines_whose_settings_give_the_same_kv_share_a_page`
in `test_sglang.py`: `scripts/test-python -k "decides_the_kv or give_the_same_kv"`.

## Cost

vLLM engines with different `max_model_len` recompute, and say why, even if their model is one for which it makes no difference. SGLang's keys have changed, so its cache starts cold once.

## Review

An independent review ran all of `scripts/check-vllm` and `scripts/check-sglang`, and added to both. Real vLLM engines that differ in `hf_overrides` say so and recompute, and ones that differ in
seed, batch size and served name share. The facts of a Llama, a DeepSeek V3 and a Qwen2.5-VL configuration were the same in two processes. SGLang's real context has every setting that the list names.

It found that list short of five: `--inkling2-loop-num-passes`, `--inkling2-loop-share-cache`, `--model-impl`, `--model-config-parser` and `--decrypted-config-file`.
They are in it now, and the test failed without them. No engine was run with any of them.

A second review saw the test fail without those five, and read the rest of SGLang's settings for the model. [Seven more were missing](bug-sglang-shared-pages-between-two-types-of-fp8.md).
