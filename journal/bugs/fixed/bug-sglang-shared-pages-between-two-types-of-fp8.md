# SGLang engines with two types of FP8, or other weights under one served name, shared their pages

Found as: an independent review

## How it showed

With SGLang 1.0.1's own pools, a backend with `--kv-cache-dtype fp8_e4m3` found the page that one with `fp8_e5m2` had stored. No whole engine was run.

## Cause

The key had the host pool's type, which is `uint8` for both. It also had the model's name as SGLang gives it, which is only `--served-model-name`, and it lacked `--context-length`, which Grok passes to its rotary embedding.

## Fix

The [digest of settings](bug-engines-shared-kv-across-settings.md) also covers those, `--model-path`, `--load-format` and three more ways to quantize.
It is of settings, so it does not see what one of them means on other hardware. Give engines on unlike GPUs an `extra_backend_tag` each.

## Test

`test_only_engines_whose_settings_give_the_same_kv_share_a_page` in `crates/python/tests/test_sglang.py`: `scripts/test-python -k give_the_same_kv`. `scripts/check-sglang` has the real pools.

## Cost

Engines that load the same weights from different paths, or in different ways, no longer share. The keys have changed, so the cache starts cold once.

## Review

An independent review, with stand-ins only, found that [other weights at the same path](bug-engines-shared-kv-across-weights.md) still shared pages.
