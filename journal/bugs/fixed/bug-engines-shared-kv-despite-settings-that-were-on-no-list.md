# Engines shared KV though they differed in settings that were on no list

Found as: an independent review, the leads of its report on the cache, and C15

## How it showed

By reading. No wrong token was seen. The connectors did not compare SGLang's `--forward-hooks`, or vLLM's `lora_dtype`, `enable_moe_shared_loras`, `indexer_kv_dtype` and `backend_per_kind`.
vLLM has a CPU's pages packed by a kernel that it chooses by the processor, under one backend's name. And a tagged decoder that had been given new weights went on loading from a prefill engine that had not.

## Cause

The connectors listed the settings that matter, so each one that nobody thought of was taken for harmless. A tag switched off the check for updates altogether.

## Fix

For SGLang's model and vLLM's attention and LoRA, every setting counts but those that are known to be harmless. Hooks make an SGLang engine's weights unknown. CPUs are compared by architecture, AMX and BF16.
Tagged engines share only while they have had the same number of updates.

vLLM's settings of the model, the cache and media, and SGLang's other groups, are still compared by list. They hold dozens of paths and sizes, and a wrong guess there would stop equal engines from sharing.

## Test

On stand-ins: new cases in `test_vllm_connector.py`, `test_every_setting_of_attention_counts_but_those_that_only_tune_a_kernel` and the next in `test_lmcache.py`, and `test_a_setting_of_the_model_counts_unless_it_is_known_to_be_harmless` and the next in `test_sglang.py`.

**It has not run under a real engine.** The settings were read in the engines' repositories, at other commits than the supported releases. Run `scripts/check-vllm`, `check-vllm-lmcache` and `check-sglang` before a release.

## Cost

SGLang's keys change, and LMCache's may, so what they have cached misses once. A tagged engine that restarts after an update no longer shares with those that were updated while running.
