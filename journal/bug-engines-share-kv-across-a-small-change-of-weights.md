# Engines share KV across a change of weights that the files in their folder do not show

Found as: an independent review

Status: open

## How it showed

With stand-ins: after one weight of 8 MB had changed, a vLLM engine had the same facts as before. **That is mended.** These still pass for the same weights, the first by a test and the rest by reading:

- Weights in a folder further down, or in an object store.
- A branch of a hub that has moved, for SGLang and for adapters.
- Between a prefill and a decode engine, adapters with the same name and path.
- Weights that are replaced while the engine starts, or while it runs, unless its cache is then reset (LMCache) or cleared (SGLang).

## Cause

An engine shows its connector where the weights came from, and not the weights.

## What was tried

[Samples of the files, and the commit of a hub](bug-engines-shared-kv-across-weights.md), told apart only what training changes. The files are now hashed whole, eight at a time (`_weights.py`).

The hash is not kept for a host's other processes, since a file's size and times do not vouch for its bytes. It is not worked out in the background, which would give the files longer to change after they were loaded.
Folders further down are not read: in a trainer's folder they hold every earlier checkpoint. For what is left, give other weights another path, or another tag.

## Test

`test_engines_differ_in_the_weights_that_one_path_held` in `crates/python/tests/test_vllm_connector.py`: `scripts/test-python -k one_path_held`.
Its case `a weight` failed with samples. Its case `a folder further down` is expected to fail.

## Cost

Each process of an engine reads all the weights once more as it starts. On three cores, 3.1 GB in six files took 0.65 s from the page cache and 2.0 s from the disk, and one file went at 1.5 GB/s.
By that, 140 GB cost each process about 90 s of one core's time. Under LMCache the scheduler stands still while it reads a new adapter, and for each request with `load_inplace`.
No real engine was run with this. The keys have changed.
