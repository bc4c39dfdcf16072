# An engine with new weights loaded the KV of the old ones

Found as: an independent review

## How it showed

Under LMCache, with vLLM 0.32.0 on CPU: the model's folder was given new weights, and an engine was started on it. It loaded 1,792 tokens of the old weights' KV, and gave wrong tokens.
So did a running engine that reloaded its weights, though `reset_prefix_cache?reset_external=true` had answered that it succeeded.
Stand-ins showed the like for SGLang, between a prefill and a decode engine, for an adapter that was trained again, and for a branch of a hub that had moved.

## Cause

Weights were known by their path and the revision that was asked for, and the cache outlives both. LMCache's reset empties only its own server's memory.

## Fix

An engine's facts now have the commit that vLLM resolved, and a digest of each file of weights (`_weights.py`). Under LMCache an adapter's salt has such a digest too,
and after a reset every salt has a random part. [What that cannot tell apart is open](bug-engines-share-kv-across-a-small-change-of-weights.md).

## Test

In `crates/python/tests`: `test_engines_differ_in_the_weights_that_one_path_held`, `test_engines_differ_in_the_commit_that_one_revision_stood_for`, `test_engines_with_other_weights_at_one_path_share_no_page`,
`test_an_adapter_is_known_only_while_its_files_are_those_that_were_first_seen` and `test_an_engine_whose_cache_was_reset_shares_with_no_other_and_not_with_its_past`: `scripts/test-python -k "weights or first_seen or stood_for or was_reset"`.
`scripts/check-vllm-lmcache` has the first two cases with real engines.

## Cost

Each process of an engine reads the files as it starts, and a scheduler does so for each new adapter, [at about 1.5 GB/s a core](bug-engines-share-kv-across-a-small-change-of-weights.md#cost). Engines whose folders hold different sets of such files no longer share.
Under LMCache, an engine that has been reset, paused or put to sleep shares with no other until it restarts. The keys have changed.

## Review

An independent review, with stand-ins only, ran these tests 20 times. It tried pipes, devices, dangling and looping links, forbidden files and folders, and names that are no paths, and none hung or raised. It had no network mount.
The digest was at first of 256 samples of each file, and is now [of every byte](bug-engines-share-kv-across-a-small-change-of-weights.md). Two more findings are mended, each with a test that failed before:

- A file that gave an I/O error was left out, so two engines with failing disks agreed whatever their weights: `test_engines_differ_if_their_disks_fail_to_give_the_weights`.
- A trainer's `optimizer.pt` on one host alone kept like engines apart: `test_engines_agree_whatever_else_lies_beside_their_weights`.
