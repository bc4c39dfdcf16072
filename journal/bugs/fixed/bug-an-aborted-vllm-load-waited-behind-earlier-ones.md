# A vLLM load that was aborted, or whose host served nothing, kept its blocks until earlier loads had ended

Found as: an independent review, bindings-10 and bindings-13

## How it showed

Behind twelve loads of 64 MB on a link of 1 Gbit/s, an aborted request gave its blocks back after 6.5 s, on both hosts.
When a prefill engine hung with the GIL, six loads failed after 6, 8, 14, 19, 25 and 31 s.

## Cause

A load queued for a place in its peer's window before it looked at its failure, and an abort woke nobody. The worker's own window had the same fault. And no load learnt from the failure of the one before.

## Fix

A claim waits for either window only until it fails. It then passes its place on when that comes, so no wait is cancelled, and a read that has begun still ends first.

If a read runs out of time on its last try, and its host has served nothing during that try, all loads from that host fail. Without the second condition, one slow read at a busy host would have every prompt recomputed.

## Test

`test_an_aborted_load_does_not_wait_behind_earlier_ones` and `test_loads_that_wait_for_a_host_that_serves_nothing_fail_with_the_first` in `crates/python/tests/test_vllm.py`.

## Cost

One more task for each read of up to 4 MiB, which was not measured.
