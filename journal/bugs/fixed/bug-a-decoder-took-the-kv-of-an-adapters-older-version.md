# A decoder took the KV of an adapter's older version

Found as: an independent review of 0e476101, kv-9

## How it showed

Under `vllm.LLM`, a prefill engine served one ordinary request with an adapter, which was then saved again at its path. A decoder with the new files took all three offers, and gave wrong tokens (P154).

## Cause

The connector looked at an adapter's files only in `add_lora`, and for requests that transfer KV. A worker loads an adapter for any request.

## Fix

It looks as each request arrives. In vLLM 0.32 a worker gets an adapter in two ways: with a scheduled request, each of which passes `on_new_request` first, and by `add_lora`, which was watched already. A direct `collective_rpc` counts as new weights.
The connector for LMCache makes a salt for every request before it is scheduled, so it did not have the fault.

## Test

    scripts/test-python -k transfers_no_kv

## Cost

Each request with an adapter costs the scheduler a listing of that folder, and the first a digest of its files.
