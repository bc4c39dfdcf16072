# An aborted vLLM load kept its blocks until earlier loads had ended

Found as: an independent review, bindings-10

## How it showed

Behind twelve loads of 64 MB on a link of 1 Gbit/s, an aborted request gave its blocks back after 6.5 s, on both hosts.

## Cause

A load queued for a place in its peer's window before it looked at its failure, and an abort woke nobody. The worker's own window had the same fault.

## Fix

A claim waits for either window only until it fails. It then passes its place on when that comes, so no wait is cancelled, and a read that has begun still ends first.

## Test

`test_an_aborted_load_does_not_wait_behind_earlier_ones` in `crates/python/tests/test_vllm.py`.

## Cost

One more task for each read of up to 4 MiB, which was not measured.
