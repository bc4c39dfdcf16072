# Copies of one shard filled a server's memory

Found as: an independent review

## How it showed

A Python handler returned the same array of 16 MB to each of 150 calls. With a `memory_bytes` of 64 MiB its server grew to 730 MiB, and most calls were refused. bcfcbf23 took 59 MiB. Go's responses were refused alike.

## Cause

A server counts a response once for all callers if it lies at one address. [Copying each response](../../decisions/which-buffers-are-copied.md) gave each its own address, and the copy was made before the server could refuse it.

## Options

`Lent` avoids the copies, but programs that had worked would have failed until they used it. Counting a copy before it is made would bound the memory, and still refuse the calls.

## Fix

Each binding remembers its latest copy from each address and length, for as long as a message uses that copy. A later message from there is compared with the copy, and shares it if the bytes are the same.
In Python this replaced the table that each step kept for itself. In Go, handlers that return together wait for one copy.

## Test

`test_responses_from_an_array_that_has_not_changed_share_one_copy` in `crates/python/tests/test_reused_buffers.py`, and `TestResponsesFromASliceThatHasNotChangedShareOneCopy` in `go/snapshot_test.go`. Both failed before.

## Cost

A shared copy costs a comparison in place of a copy. An array that has changed only near its end costs both. Neither was timed.
