# A closed endpoint keeps its descriptors until it is dropped

Found as: an independent review

Status: open

## How it showed

After `close`, a Python `Endpoint` has freed its ports but still has about 15 descriptors. They go when nothing refers to it any more. A program that keeps its closed endpoints can run out.

## Cause

Other threads and event loops may still wait on those descriptors, so `close` only puts something inert in each socket's place.

## Why it is open

No fix was tried. [The cache's](bug-a-closed-cache-kept-its-descriptors.md) was to drop the client, but an endpoint is also held by its readers, transfers and streams, and gives its address and metrics after `close`.

## Test

`test_a_closed_endpoint_keeps_no_descriptors` in `crates/python/tests/test_process.py` is expected to fail while the endpoint is kept, and passes once it is dropped.
