# Engines share KV across a change of weights that leaves no trace

Found as: an independent review

## How it was closed

An engine is now known by [a digest of its tensors as they were loaded](../../decisions/weights-as-loaded.md), and the rules about files below are gone.
That closes each case of files, mounts and hubs' caches, and a new one: weights in a `.npy` file were never hashed. Tensors that other code writes cannot be seen by any connector.
That is now [the guide's precondition](../../../docs/cache.md#which-weights-are-the-same), and the decision has the argument.

The tests are `test_files_speak_only_by_what_was_loaded_from_them`, `test_weights_from_a_file_of_any_kind_count_wherever_the_model_keeps_them` and
`test_tensors_that_foreign_code_writes_after_the_loading_keep_their_identity` in `crates/python/tests/test_weights.py`, and `scripts/check-vllm identity beside mounts` on real engines.

The rest of this entry describes the code at 694d3396.

## How it showed

With stand-ins: after one weight of 8 MB had changed, a vLLM engine had the same facts as before. Then the same held for weights in a subfolder or an object store, a hub's branch that had moved,
adapters of one name and path in prefill and decode, and weights that were replaced while an engine started or ran, also by a mount or where their clock was behind. **All of those are mended.** These still pass for the same weights:

- Files that are changed while an engine loads them and then put back, on a file system whose times do not follow changes, where inotify says nothing:
  the change is made by another host, beneath the file system or through a memory map.
- A mount that both comes and goes before the plugin's thread has looked. That takes milliseconds, or as long as other code holds Python's lock.
- In a hub's cache:
  - A file that is loaded but that `_loaders.py` does not name, such as one that only a model's own loader reads, if it is removed and leaves no blob, or if its link is turned where the library has kept no list of the commit's files.
  - A file that is missing when the engine looks for it, and is put back before the engine opens its weights.
  - Where inotify says nothing, as of another host: a swap of a folder above the snapshot that is undone, or a change that is undone before the thread has listed the new file.
    That takes 0.2 s, and longer if the file system caches or rounds a folder's time, as NFS does. With inotify it takes the milliseconds until a new folder is watched, or as long as other code holds Python's lock.
- Tensors that other code in the engine's process writes, by none of the engine's calls. Under LMCache a reset of the caches covers that.

## Cause

An engine shows its connector where the weights came from, and not the weights, and only after it has loaded them.

## Fix

Weights that cannot be identified equal no others, unless the user gives a `weights_tag` ([the rules](../../../docs/cache.md#which-weights-are-the-same)).

| Case | Now |
|---|---|
| A small change | Every byte is hashed (`_weights.py`). [Samples](bug-engines-shared-kv-across-weights.md) told apart only what training changes |
| Subfolders | They are hashed, but for a trainer's checkpoints and hidden ones |
| Object stores, daemons, other engines, `dummy` | Unknown |
| A hub's branch | The commit, from the hub's cache on this host. Unknown if the branch has moved there since the process began |
| An edit in a hub's cache | Each file is compared with the hash that names its blob. Those that differ are hashed into the identity, or make it unknown if they have changed since the process began. The hash comes from the library's list of the commit's files, or else from the link. With neither, or if the list lacks it, the file counts as edited. Also unknown if its blob has changed since both its link and the process began, if a blob has lost its link, or if Transformers' copy of the model's code differs. An adapter of vLLM's is hashed as a folder |
| A file removed from it, or a link turned | The names and hashes of the files that the engine loads are part of the identity (`_loaders.py`): the first kind of weights that its `load_format` finds, or the shards that their index names, with the index if it names several, and for SGLang the files of configuration. vLLM's is compared as it was built |
| An edit there that is undone during the loading | From the plugin's look, inotify and a thread follow the snapshot (`_downloads.py`). A download puts each file in its place once. Unknown after anything else, if a file's times differ from those that it first had, if a folder on the way was moved, or if a file that is loaded came after weights had been opened |
| An edit there that is undone before the look | No wrong answer: the weights are loaded afterwards, and so by its source is SGLang's configuration. The exception was a model's own code, which Transformers copies once and for all |
| No inotify instance or watch to spare | Unknown, unless the file system is of a kind that keeps true times (`_inotify.py`). That goes by a list, since a trial would have to write among the weights |
| ModelScope | Unknown, unless the revision is a commit |
| Replaced while starting | Unknown if a file, its folder, or a link on the way has changed since the process began, or a folder above was renamed. vLLM's are also compared with a list that is made before it loads them, by wrapping `Executor.get_class` (`vllm/_start.py`) |
| The same, by a mount or where the files' clock is behind | A plugin of each engine's (`_plugins.py`) looks before the loading, in every process that loads, on any host. It notes a hub's commit, or the files and the folders and links on the way to them, for a draft model and SGLang's adapters too. It hashes the files, since their times may be made up, and has inotify tell of this host's writes to them. Unknown if any of that has changed by the connector's start, or if the plugin did not run |
| A mount that comes and goes as they are loaded | A thread lists the files again, and the mounts above them or in a hub's copy, whenever the kernel tells of a change of mounts, from the plugin's look until the connector's. Unknown if they ever differ |
| Replaced while running | No engine tells a connector, so it wraps the method that all updates pass: vLLM's `EngineCore.collective_rpc`, and SGLang's `_observe_weight_load` |
| Adapters | Their files are part of an offer and of a salt. vLLM's are known from `EngineCore.add_lora` or their first request, until the files change (`vllm/_changes.py`) |

## Why the rest is open

The first two leave the files, their times and the table of mounts as they were, so no look at those can show them.
In a hub's cache the engine itself writes as it starts, and each host holds only the files that it has needed, so the rules for folders would keep equal engines apart. Give such a model by its folder's path, and they apply.
What is left there comes in pairs of runs that look alike. A host from which `head/extra.pt` was removed with its blob has the very cache of one whose engine never needed it, and only the model's loader knows which.
Hashing every file that a host holds would tell them apart, and would also part a host that holds all of a commit from one that holds what it needs. A file that is put back just after the engine missed it makes the events of a download, in the same order: inotify does not tell of a search that fails.
The times of higher folders would show a swap, but a container's first write under them sets the same ones, and an engine writes in its cache.

| Tried | Result |
|---|---|
| inotify | Kept. It told of a `write`, but neither of a write through a map nor of one beneath an overlay |
| The thread, against brief mounts | Of ten mounts that lasted 5 ms it saw all, and of ten that were undone at once, none. The kernel tells only that some mount has changed, and not which |
| Taking any change of mounts for a change of weights | It needs no look, but an engine shared nothing after a mount elsewhere, as two tests showed. Where containers or an automounter come and go, that would be most engines. Undone |

Only the tensors themselves could show the rest. All of this was tried with vLLM on CPU, and none of it on a GPU.

| Tried | Result |
|---|---|
| vLLM's own `compute_weight_checksums` | The same sums for every linear layer of two models with other weights. vLLM packs those into a kernel's own object, which left 16 of a model's 27 tensors empty. On a GPU, by the source, it and SGLang's `WeightChecker` hash one rank's share |
| A digest just before that packing, by wrapping `process_weights_after_loading` | It sees all 27, but two ranks of one engine had different digests. LMCache looks for every rank's KV under one name, and SGLang's ranks share MLA's pages, so nothing would be found unless the ranks first exchanged their digests. By the source, quantization at load packs the tensors earlier still. Not kept: that is a new collective step in each engine's start, which could not be tested on a GPU |
| PyTorch's count of each tensor's versions, for writes | It showed `mul_`, but neither a write through `.data`, which is how the engines' own loaders write, nor one through NumPy. The tokens had changed |

No fix of the last is possible from within the process. Even if every tensor were hashed at every step, other code could write one during a step and then restore it, or replace a layer's `forward`.

## Test

`scripts/test-python -k "weights or adapter or sglang or lmcache or plugin"`. `test_files_that_are_changed_and_put_back_equal_none_though_their_times_do_not_follow` in `crates/python/tests/test_weights.py` is expected to fail. Its changes stand for another host's.
Four in `test_weights_from_a_hub.py` are expected to fail too, for the cases in a hub's cache. That of a change just after a file's arrival depends on timing, and so cannot fail the run.
`python crates/python/engines/check_hub.py` has the real `huggingface_hub` and a stand-in for a hub. With 2.9.0, engines agreed whether they held all of a commit, downloaded as they started (also three at once) or had a `download_dir`: with links, without, and with the store of shared blobs.
So they did with links under 0.36.0, which keeps no lists. In `scripts/check-vllm hub` a real decoder, whose link was turned, took the other weights' KV before the fix.
`scripts/check-vllm weights mounts` and `scripts/check-vllm-lmcache` have real engines on CPU, and `scripts/check-sglang` has SGLang's real classes and its loader of plugins, but no running engine.
Without the plugin, the real decoder of `mounts` gave wrong tokens.

The earlier expected failure, of a clock that is behind, gave `identify` no look before the change, so nothing could have passed it. It now has the plugin's look, and six changes for one.

## Cost

vLLM's `kv_connector_extra_config` gains an entry, with the list's hash. Each process of an engine reads all the weights once more as it starts, now with any subfolder such as `original/`, and each that loads them does so twice, before and after. One file went at 1.5 GB/s, so 140 GB cost such a process about 180 s of one core's time, spread over up to eight files at once.
A hub's model, which was not read at all, is read once. Every rank of a host pays that, and the first read is made even with a `weights_tag` or a `load_format` that reads no files. An engine's limit on its start, such as `VLLM_ENGINE_READY_TIMEOUT_S`, may need raising.
In a hub's cache with neither links nor that list, only hosts that hold the same files share, and not the engine that downloads them. Hosts that differ in a file which `_loaders.py` names, but which their engines did not need, do not share. That is any subfolder of a model with no weights at the top, for one.
A process on a host that holds none of the weights no longer agrees with those that do. LMCache's scheduler takes its first worker's identity, so by the source that matters only where a `MultiConnector` hands it another connector's.
An engine that downloads its model is unknown if any process on its host opens weights in the same folder before the download is over. So is one for which inotify drops events, of which 16,384 can wait by default. A restart cures both.
A snapshot that was deleted by hand leaves a model unknown until its blobs are deleted too.
A scheduler stands still while it reads a new adapter, and lists that adapter's folder for each request. The keys and offers have changed.

Each process that loads weights for a connector has one more thread, which sleeps, and while it loads, an inotify instance for each model or adapter. One from a hub has a thread of its own for that time, which wakes five times a second. They stay for good in a process that the plugin looks for, but that starts no connector of ours.
With no inotify to spare, weights under FUSE or on another unlisted file system are unknown.
Every vLLM and SGLang beside which Lanebreak is installed imports it, and has one constructor wrapped. That takes about 30 ms. vLLM also imports its workers' base class earlier than it would have. The plugin reads nothing unless the engine's settings name Lanebreak, or SGLang's `dynamic` backend has its settings in a file.

Without a tag, engines with unknown weights share nothing, so a decoder recomputes every prompt. That includes `--load-format dummy`, weights that the engine's own process has written,
any `collective_rpc` that is not known to be harmless, an engine whose `VLLM_PLUGINS` or `SGLANG_PLUGINS` leaves out `lanebreak`, a subclass of a connector whose settings nowhere name Lanebreak, and SGLang under Ray, whose schedulers run no plugins.
The wrapped methods are not part of the engines' interfaces: a version that lacks one fails at the start, or has unknown weights.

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
`test_files_that_change_back_as_they_are_hashed_are_not_taken_for_those_that_were_loaded`. A mount that both comes and goes between two comparisons was not seen.

The last of those changes, which compares the files before they are hashed as well as after, was read by somebody else. It can only turn a hit into a miss.
An independent review undid each of the two comparisons, and saw its own test fail.

An independent review of the plugin undid eleven of its rules one at a time, and a test failed for each. The built package has both entry points, and `scripts/check-vllm mounts weights` and SGLang's check passed. It found two things, each mended with a test that failed before:

- The plugin raised if SGLang's scheduler was only half imported.
- A mount that came and went could be seen after all, while it was there. The expected failure of that case passes now that its loading lasts until the thread has looked, and has a twin with a mount elsewhere.

An independent review of that thread had other mounts come and go without pause, beside 500 that stayed. Twenty looks of twenty were still known, forked children looked for themselves, no descriptor leaked, and the process ended.
It found these, each mended with a test that failed before.

- A mount over a hub's cache, or one that brought files of the same names, lengths and times, was not seen.
- Files whose made-up times were not whole seconds could be replaced unseen, and any with made-up times could be changed by this host and put back.
- A model's file that was edited in a hub's cache passed for its commit's.
- The thread followed files for ever if they were found unknown before they were compared.

An independent review of those changes had `huggingface_hub` 2.9.0 fill caches from a stand-in for a hub: whole, in part, read-only, without links, and with its store of shared blobs.
It found these, each mended with a test that failed before. With them, `scripts/check-vllm weights mounts` and `scripts/check-sglang` passed, and real engines shared a model and an adapter from a cache with that store.

- A blob in that store, where Xet's files go, is named by another hash, and so passed for edited. The engine that downloaded it shared nothing, and the next did not share with hosts that lack the store. The same held for Git's SHA-256 names.
- These passed for the commit: edits in a cache without links, edits of every file, a removed file, a link to another blob, an edit that was undone during the loading, an edited adapter of vLLM's, and a model from ModelScope whose name was also in the cache.
  `test_a_copy_of_a_hubs_cache_without_links_is_known_by_its_commit` demanded the first, and was replaced.
- The test of inotify could fail on a host that was short of instances or watches. It is now skipped there.

An independent review of those last changes (2cbf6896 and c320caf5) found these, each mended with a test that fails without its fix.

- These passed for the commit: a link under a name that the commit lacks, a loaded file's blob that was removed from under its link, any edit in a `download_dir` that begins with `~`, and a model's code that had been edited when Transformers copied it.
- So did these, during the loading: a link to the shared store that was turned and put back, a file that was added and removed, a folder that was swapped and put back, an edited snapshot that was deleted, and a blob that was edited and put back where times do not follow.
- An edit in the `download_dir` passed for the same edit in the default cache, from which no weights were loaded.
- An adapter that was edited between its download and its first request was known by the edit.
- Without links, an engine with a `download_dir` shared nothing if it had downloaded its configuration, since the default cache had no list.

Three tests demanded that an unedited model's identity be the bare commit, which cannot show a turned link. They [now demand](../../runs/tests-that-were-replaced.md#a-hubs-bare-commit) the commit, no edits, and the digest of files that a plain download has.

Another independent review attacked those mends, `_loaders.py` and `_downloads.py`. It undid 42 rules one at a time. No test failed for 15, and each of those now has one.
It ran the code with which vLLM 0.32.0 and SGLang 1.0.1 fetch and choose their weights, with `huggingface_hub` 2.9.0 and the stand-in for a hub, in all three layouts. The models had shards beside a `.bin`, only `.bin` files, or Mistral's files beside the usual ones.
Engines held all of the commit, resumed a download, had a `download_dir`, or downloaded four at once or beside a download of everything. None was unknown, or kept a thread or an inotify instance for the cache. SGLang's own loader twice refused a snapshot that was half downloaded.
Neither 20 forks nor 8,000 opens of 200 shards beside a busy main thread did any harm. It found three new misses between equal engines, each mended with a test that fails without its fix:

- SGLang on a host that held `sparse_attention_config.json`, which it never fetches, against one that did not.
- vLLM on a host that held the index of a single shard, against one that did not.
- By SGLang's source, it loads an adapter from its `download_dir`, where nothing looked. So engines with and without one differed, and an edit there passed for the commit, as it had before.

With those, `scripts/check-vllm hub`, `scripts/check-vllm-lmcache` and `scripts/check-sglang` passed. A cache on NFS or under FUSE was not tried, nor GGUF, nor a running SGLang.

A further independent review undid those three, and saw their tests fail. SGLang 1.0.1's source does not name `sparse_attention_config.json`, and a local adapter is known alike with and without a `download_dir`.
The thread that follows downloads listed nothing while a cache was idle, missing, removed or a broken link. It found two things:

- An index of one shard was left out whatever it said, though SGLang chooses how to quantize by the tensors that it names. So a link that was turned to another commit's index passed, in a cache without a list.
  It is now left out only if it names the tensors of the shard's header, with a test that failed before. If a hub's own index differs from that header, hosts with and without it miss.
- No test failed when the listing until two agree was put back to the rule before it. One does now.

Another gave that comparison empty, cut, mistyped and overlong headers, and none raised or hung. One of 91 MB took 13 s on a busy host. JSON that is nested thousands deep raises `RecursionError`, which was left, since it is no header of a model.
