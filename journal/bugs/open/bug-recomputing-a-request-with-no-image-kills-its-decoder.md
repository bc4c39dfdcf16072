# Recomputing a request that has left its image out kills the decoder

Found as: an independent review of 0e476101, clients-8

Kind: Crashes and hangs

Users see: If your proxy sends a vLLM decoder only an image's `uuid` and grid, and the load of its KV fails, the decoder exits. Give the connector `"recompute": false` with such a proxy, and only that request fails.

## Cause

vLLM lets a KV consumer take such a request, and dies if it ever has to compute it. Its default is to fail a request whose load has failed. The connector turns recomputing on, and vLLM has one switch for all requests.
By the code, a request of that kind also kills the engine if its offer is refused, or if it is preempted, whatever the connector.

## What was tried

Only reading, of vLLM 0.32. Nothing marks an item whose tensors were left out: each model has its own names for them. The scheduler has no public way to fail one request.
A cure would guess by the tensors' sizes, and use `encoder_cache_mismatch_reqs`, which would have to be checked on each supported release.

## Test

An expected failure in `crates/python/tests/test_vllm_connector.py`, on a stand-in for vLLM's scheduler.

    scripts/test-python -k left_its_image_out
