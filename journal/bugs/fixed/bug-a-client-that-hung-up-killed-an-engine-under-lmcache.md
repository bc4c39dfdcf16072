# Under LMCache, a client that hung up killed the vLLM engine

Found as: an independent review, apps-7

## How it showed

HTTP clients disconnected from prompts that LMCache had. Within ten requests the engine died at `assert req_id in self.requests`. It does with LMCache's own connector too.

## Cause

LMCache reports every ended request as sent, and one that was loading also as received. vLLM frees an ended request at the first report, even though a load may still write to its blocks, and fails at the second.

## Fix

For a request that ends while it is being loaded, the scheduler's connector drops the report that it was sent. The end of the load frees it.

It is done in the scheduler because ranks end their loads in different steps, and because under `MultiConnector` the load may be another connector's.

## Test

`test_a_request_that_ends_amid_its_load_is_freed_once_and_only_after_that` in `crates/python/tests/test_lmcache.py`.

## Cost

None.
