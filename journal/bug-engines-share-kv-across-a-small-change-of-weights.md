# Engines share KV across a change of weights that leaves no trace

Found as: an independent review

Status: open

## How it showed

With stand-ins: after one weight of 8 MB had changed, a vLLM engine had the same facts as before. Then the same held for weights in a subfolder or an object store, a hub's branch that had moved,
adapters of one name and path in prefill and decode, and weights that were replaced while an engine started or ran. **All of those are mended.** These still pass for the same weights:

- Files that are replaced between an engine's loading and its connector's start, if no time of change shows it: by a mount, or on a file system whose clock is behind the host's or that keeps no such time.
  That is left under SGLang, for a draft model, for a hub's cache, for files of the same names, lengths and times, on the other hosts of a vLLM engine that spans several, and in a vLLM that is given `--disable-hybrid-kv-cache-manager` or its opposite and so may import the connector late.
- Tensors that other code in the engine's process writes, by none of the engine's calls. Under LMCache a reset of the caches covers that.

## Cause

An engine shows its connector where the weights came from, and not the weights, and only after it has loaded them.

## Fix

Weights that cannot be identified equal no others, unless the user gives a `weights_tag` ([the rules](../docs/cache.md#which-weights-are-the-same)).

| Case | Now |
|---|---|
| A small change | Every byte is hashed (`_weights.py`). [Samples](bug-engines-shared-kv-across-weights.md) told apart only what training changes |
| Subfolders | They are hashed, but for a trainer's checkpoints and hidden ones |
| Object stores, daemons, other engines, `dummy` | Unknown |
| A hub's branch | The commit, from the hub's cache on this host. Unknown if the branch has moved there since the process began |
| Replaced while starting | Unknown if a file, its folder, or a link on the way has changed since the process began, or a folder above was renamed. vLLM's are also compared with a list that is made before it loads them, by wrapping `Executor.get_class` (`vllm/_start.py`) |
| Replaced while running | No engine tells a connector, so it wraps the method that all updates pass: vLLM's `EngineCore.collective_rpc`, and SGLang's `_observe_weight_load` |
| Adapters | Their files are part of an offer and of a salt. vLLM's are known from `EngineCore.add_lora` or their first request, until the files change (`vllm/_changes.py`) |

## Why the rest cannot be mended here

The first needs a look at the files before they are loaded. SGLang imports its backend only afterwards, and so may the other hosts' processes of vLLM's. The second needs the tensors hashed at every step.
vLLM's own `compute_weight_checksums` was tried for the first. On CPU it gave the same sums for every linear layer of two models with other weights, since vLLM packs those into a kernel's own object (`dispatch_cpu_unquantized_gemm`).
It has not been tried on a GPU, nor has SGLang's like of it. There a sum would also differ between engines whose kernels pack the same weights differently.
A plugin of vLLM's would run earlier, but is not told which model will be loaded, and would run in every vLLM beside which Lanebreak is installed.

## Test

`scripts/test-python -k "weights or adapter or sglang or lmcache"`. `test_files_that_change_as_an_engine_starts_equal_none_though_their_clock_is_behind` in `crates/python/tests/test_weights.py` is expected to fail.
`scripts/check-vllm weights` and `scripts/check-vllm-lmcache` have real engines on CPU, and `scripts/check-sglang` has SGLang's real classes.

## Cost

vLLM's `kv_connector_extra_config` gains an entry, with the list's hash. Each process of an engine reads all the weights once more as it starts, now with any subfolder such as `original/`. One file went at 1.5 GB/s, so 140 GB cost each process about 90 s of one core's time.
A scheduler stands still while it reads a new adapter, and lists that adapter's folder for each request. The keys and offers have changed.

Without a tag, engines with unknown weights share nothing, so a decoder recomputes every prompt. That includes `--load-format dummy`, weights that the engine's own process has written, and
any `collective_rpc` that is not known to be harmless. The wrapped methods are not part of the engines' interfaces: a version that lacks one fails at the start.

## Review

An independent review attacked the hashing of whole files. It held for the bytes of weights, but all this passed for the same, and each is mended with a test that failed before:

- Another `config.json` under SGLang, `adapter_config.json` (the adapter's scale), index of shards, quantization file or code of the model's; a file under another name; another `load_format` in prefill and decode.
- A folder that had been deleted, or that held no weights, and an adapter under `~`. Each had an empty digest.
- Under LMCache, an adapter whose files changed after its first request. vLLM loads it anew once it has evicted it, and its KV went to every engine under the old digest.
- Under LMCache, a request that was waiting when its engine was reset. It loaded the old weights' KV, or stored the new ones' under the old key.
- SGLang's `--lora-paths`, which it knows by name and path alone.

`test_an_adapter_is_known_by_the_weights_that_it_had_when_it_was_loaded` demanded the third of those, and was replaced.

A second review attacked the new rules. Real engines with a cache each shared a model and an adapter from a stand-in for a hub. It found these, each mended with a test that failed before:

- vLLM does import a connector before it loads a model, which gave the list above. With it, a real engine whose folder was mounted over after the loading shared nothing.
- An adapter that could not be identified, when it was loaded in another's place, left that one known. Requests that were under way stored its KV under the other's name.
- Under LMCache with a `weights_tag`, an engine that had loaded an adapter's old files stored under the digest of the new ones.
- The log called a hub's adapter unknown just before it was downloaded, though it was then shared.

A third review, with stand-ins, undid 27 of the rules one at a time. A test failed for each but LMCache's use of the list, which now has one. It also found that the list was compared before the files were hashed,
so a mount during those minutes gave the old weights the new ones' identity. It is now compared afterwards: `test_files_that_change_as_they_are_hashed_are_not_taken_for_those_that_were_loaded`.

A fourth found that comparing only afterwards missed a mount that went away during the hashing, which had been seen before. The list is now compared at both times:
`test_files_that_change_back_as_they_are_hashed_are_not_taken_for_those_that_were_loaded`. A mount that both comes and goes between two comparisons is not seen.

The last of those changes, which compares the files before they are hashed as well as after, was read by somebody else. It can only turn a hit into a miss.
