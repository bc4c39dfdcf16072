# Under LMCache, an engine stored KV that it had never computed

Found as: an independent review, engines-1, engines-3 and engines-4

## How it showed

Other engines loaded it from the cache, and gave wrong tokens (P103). That took one request with `prompt_logprobs` at a busy engine (engines-4), or a failed load by another connector (engines-1). After such a failure a request could also wait for ever (engines-3).

## Cause

LMCache keeps its own account of a request. It counted a hit as computed though vLLM had discarded it. And it forgot the blocks of a failed load only if it had had a hit itself.

## Fix

Only vLLM's count of computed tokens decides how much is stored, which also covers a load that failed in part. When vLLM asks again about a request that had blocks, LMCache takes that for a failed load of its own.

## Test

    scripts/test-python -k 'failed_load_are_forgotten or was_not_loaded'

Those run on a stand-in for LMCache. The finds' scripts run real engines.

## Cost

None.
