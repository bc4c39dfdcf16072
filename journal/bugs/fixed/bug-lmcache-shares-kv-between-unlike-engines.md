# Under LMCache, engines that computed different KV for one model's name shared it

Found as: reading the code

## How it showed

Two vLLM 0.32.0 engines that differed in `rope_theta`, each with an LMCache 0.5.7 server, had one cache. The second loaded 1,792 tokens of the first's KV, and gave wrong tokens.
So did a request for a LoRA adapter, after the same prompt without one. Engines in `float16` and `bfloat16` have the same keys too.

## Cause

LMCache's key is of the model's name, the rank, the group, the tokens' hash and the salt. Our connector runs in LMCache's server, and is given only those keys and buffers of plain bytes.
The server itself is not told of rotary settings or adapters. Only the engine's process knows them.

## Fix

- In the engine, `LanebreakLMCacheConnector` is LMCache's connector with a digest of the engine's settings after the model's name. A request's adapter goes into its salt, and one with embeddings gets a random salt.
- In LMCache's server, `lanebreak.lmcache` shares a key of LMCache's form only if it has that digest, or if the operator has given a `tag`. It keeps any other under a random name of its own, and logs why.

With LMCache's stock connector, the engines and adapters of **one** LMCache server still share its keys, as they do in that server's own memory with no cache behind it.
No store can mend that: the server makes the same calls for both. [Other weights under one name](bug-engines-shared-kv-across-weights.md) are a bug of their own.

## Test

`test_an_engine_misses_what_one_with_another_data_type_has_stored` in `crates/python/tests/test_connector.py`, and `test_lmcache.py` beside it: `scripts/test-python -k "another_data_type or lmcache"`.

`scripts/check-vllm-lmcache` has real engines on CPU. The one with another `rope_theta` loads nothing, and one with another seed loads the prompt. By hand, with two tensor-parallel ranks,
a request for an adapter loaded only that adapter's KV. No GPU, embeddings, draft model or pipeline was run.

## Cost

With LMCache's stock connector and no `tag`, servers no longer share, and one that restarts finds nothing. The keys have changed, so the cache starts cold once.
The new connector overrides a private method of LMCache 0.5.7's. Its workers send their scheduler the model's name, and `MultiConnector` passes on only the first such message, so it must come last there.

## Review

An independent review ran `scripts/check-vllm-lmcache`, and read LMCache's keys and each use of its salt. Real engines still gave wrong tokens [after new weights](bug-engines-shared-kv-across-weights.md).
And with stand-ins, a client could give an adapter's salt as its own `cache_salt`, and so store the plain model's KV for that adapter. A salt that looks like one of ours is now hashed again:
`test_a_client_cannot_choose_the_salt_of_an_adapter` failed before. It ran no embeddings, draft model, pipeline or `MultiConnector` either.
