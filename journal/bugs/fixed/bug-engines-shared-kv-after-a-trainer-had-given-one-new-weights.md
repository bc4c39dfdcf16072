# Engines went on sharing KV after a trainer had given one new weights

Found as: an independent review, C14

## How it showed

A trainer in an engine's process called the model's `load_weights`, or changed a parameter in place. The engine's identity stayed the same, against P154.

## Cause

The connectors watched only the engine's own ways to update weights. Since [no connector can see every write](../../decisions/weights-as-loaded.md#what-no-connector-can-see), none had been looked for.

## Fix

Each time that a connector names the weights, it checks a count of the calls of `load_weights`, and PyTorch's count of writes to each parameter. A change counts as an update. No tensor is read, so it never waits for a GPU.

The first form held weak references to the parameters. PyTorch's `swap_tensors` refuses such a tensor, so it now refers to their layers.

At first only the scheduler looked. A real engine on a CPU showed that its one worker has a process of its own, so workers now look at each step too.

Writes that PyTorch does not count are [still open](../open/bug-engines-share-kv-though-other-code-altered-a-model.md).

## Test

`test_an_engine_whose_model_a_trainer_has_altered_...` in `test_vllm_connector.py`, `test_lmcache.py` and `test_sglang.py`. With real engines: `scripts/check-vllm trained`.

## Cost

A loop over the parameters, at each step and a few times for each request.
