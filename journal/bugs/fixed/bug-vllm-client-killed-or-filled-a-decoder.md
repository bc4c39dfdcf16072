# One HTTP request could kill a decode engine, and a few hundred could use up its memory

Found as: python-2, python-9

## How it showed

A `remote_port` of 4,300 nines raised in a step of rank 1. Three hundred requests, each with another `remote_host` of 1 MB, left 602 MB in a worker.
A deeply nested `remote_host` raised `RecursionError` in the scheduler.

## Cause

`kv_transfer_params` were converted, but not bounded.

## Fix

`_offer.py` bounds each as it enters: the host, every number, the count of blocks and the form of the id. A request with any other is recomputed, and no worker hears of it.

## Test

`test_nothing_unbounded_that_a_client_writes_reaches_a_worker_or_the_log` in `crates/python/tests/test_vllm.py`: `scripts/test-python -k nothing_unbounded`.

## Cost

A prompt of over 1,048,576 blocks is recomputed.

## Review

An independent review gave 32 hostile parameters in turn to a real decoder with two ranks. Each request got the right tokens, and no block stayed held. `scripts/check-vllm ranks` now does so.
It saw a test fail without the bound on numbers.
