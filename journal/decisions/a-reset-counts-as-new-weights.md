# A reset of vLLM's prefix cache counts as new weights

## Problem

[No connector can see every write](weights-as-loaded.md#what-no-connector-can-see) to a model. But vLLM's own prefix cache cannot either, so a trainer that wants right
tokens resets that cache after each update. An independent review pointed out that the connectors ignored this sign. Only the LMCache connector heard of a reset, and only with `reset_connector=True`.

## What vLLM does

Read in the wheels of 0.32.0 and 0.36.0, the oldest and newest supported releases (`vllm/v1/engine/core.py`, `core_client.py` and `checkpoint_resources.py`):

- `LLM`, `AsyncLLM` and the HTTP route all reach `EngineCore.reset_prefix_cache`, in the scheduler's process. No subclass overrides it, and nothing else calls the scheduler's method.
- `EngineCore._reset_caches` calls it too. That runs for a pause with `clear_cache` (the default), for a sleep of level 1 or 2, for `release_kv_cache_memory`, and in 0.36 before a process checkpoint.
- Nothing calls it at the start, or while the engine only serves.

## Options

| Option | Verdict |
|---|---|
| Implement the connector's `reset_cache` | vLLM calls it only with `reset_connector=True`, which is not the default |
| Count only resets that a user asks for by name | A trainer that sleeps, writes and wakes relies on the sleep's reset, and would be missed |
| Count every call of `EngineCore.reset_prefix_cache`, even one that fails | **Chosen.** It replaces the separate rule for a sleep of level 2, since that sleep resets the cache |
| Hash the weights again after a reset, and share if they are unchanged | Weights are packed for kernels after loading, so their digest cannot be taken again |

## Cost

An engine that is reset, paused, put to sleep or checkpointed with unchanged weights now recomputes what it could have loaded, and logs why. That includes a benchmark which resets the cache between runs.
Prefill and decode engines with one `weights_tag` share again once they have had equally many resets.

## Test

`test_an_engine_whose_prefix_cache_was_reset_neither_gives_nor_loads` in `crates/python/tests/test_vllm_connector.py`, against a stand-in for `EngineCore`. It has not run in a real engine.
