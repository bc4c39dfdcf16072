# Engines go on sharing KV after other code has altered one's model

Found as: an independent review, C14

Kind: Wrong answers

Users see: If other code in an engine's process, such as a trainer, changes the model without telling the engine, that engine still shares KV with unchanged ones, and tokens can be wrong. So can a `weights_tag` that is given to unequal weights.

## How it showed

A tensor is written after the model has loaded. The engine's identity stays the same, against P154.

## Cause

The weights are hashed once, as they load. A connector runs only when the engine calls it, and nothing tells it of a write.

## What was tried

[The decision on weights](../../decisions/weights-as-loaded.md#what-no-connector-can-see) shows that no connector can see every such write: one can be made and undone between any two looks.
Hashing again would find a lasting one only after wrong KV had been shared, and weights that are packed for a CPU cannot be read at all. Code that a setting adds, as SGLang's hooks are, [now counts](../fixed/bug-engines-shared-kv-despite-settings-that-were-on-no-list.md).

## Test

`test_a_model_that_foreign_code_has_altered_shares_with_no_unaltered_one` in `crates/python/tests/test_weights.py`. The next test shows that a model which is loaded with the change does differ.
