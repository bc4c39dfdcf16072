# Engines go on sharing KV after other code has altered one's model in a way that leaves no trace

Found as: an independent review, what is left of C14

Kind: Wrong answers

Users see: If your own code changes an engine's weights through `.data`, NumPy or a GPU kernel, or replaces a layer, the engine goes on sharing KV with unchanged engines, and tokens can be wrong. Under vLLM that lasts until its prefix cache is reset. The same happens if engines with different weights get the same `weights_tag`.

What to do: Change weights through the engine's own update calls or the model's `load_weights`, which Lanebreak sees. Under vLLM, it is enough to reset the prefix cache after each change. If wrong pages have been stored, clear the cache, and restart any server that was silent or out of the list at that time. Or change the tag.

Proof: Such a write tells nobody, so only reading the weights could show it. A write that is undone between two readings escapes any reading. One that lasts and is sparse escapes all but a reading of every weight at every step. One that lasts and is dense could be seen in a sample, and a replaced layer in the model's list of modules. Neither is done: that part is a bug, and no limit.

Other tools: vLLM's own prefix cache also keeps the old KV until it is reset.

## How it showed

A tensor is written through `.data` after the model has loaded. The engine's identity stays the same, against P154.

## Cause

The weights are hashed once, as they load, and nothing tells a connector of such a write.

## What was tried

Calls of `load_weights`, and the writes that PyTorch counts, [are now seen](../fixed/bug-engines-shared-kv-after-a-trainer-had-given-one-new-weights.md). Among the latter, those to experts are not, since engines move experts themselves.
Under LMCache, a worker in a process of its own then stores nothing, but its scheduler goes on loading.

Under vLLM, [a reset of the prefix cache](../../decisions/a-reset-counts-as-new-weights.md) counts as new weights too. A trainer that skips the reset also gets old KV from vLLM's own cache.

[The decision on weights](../../decisions/weights-as-loaded.md#what-no-connector-can-see) shows that no connector can see every write: one can be made and undone between any two looks.

An independent review objected that real writes last, and proposed a sample of the weights. That was tried apart from the connector, with PyTorch on a CPU, on bfloat16 tensors of an 8B model's widths. The sample was evenly spaced values of each tensor.

| Seen, in 10 tries | 16 values a tensor | 1,024 |
|---|---|---|
| An optimizer's step of 1e-6 in every tensor | 10 | 10 |
| An adapter that is merged into one layer | 10 | 10 |
| Ten rows of the embeddings | 0 | 1 |
| One weight | 0 | 0 |
| *A look at 194 tensors, where their counters take 0.02 ms* | 0.85 ms | 1.5 ms |

So the review is right about dense writes, and the proof is corrected. The sample was not put into the connector. In vLLM 0.32 on a CPU, 16 of a small Llama's 27 parameters cannot be read, which is every linear layer but the head. So there it would see only writes to the other 11, such as the embeddings.
On a GPU a read must wait for the step, and must never touch the memory of an engine that sleeps. No GPU could be had to test either, and a mistake would crash engines that are sound.

## Test

`test_a_model_that_foreign_code_has_altered_shares_with_no_unaltered_one` in `crates/python/tests/test_weights.py`. The next test shows that a model which is loaded with the change does differ.
