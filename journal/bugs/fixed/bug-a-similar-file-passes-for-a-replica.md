# A similar file under a bare mount point passed for a replica

Found as: an independent review, what was left of [volumes-4](bug-the-guard-of-volumes-refused-replicas-and-missed-mounts.md)

## How it showed

A server in a container came back at another address, and before its host's disk. A running pull took the file under the mount point, if that had the same length, start, middle and end.
So did a folder's pull that had no manifest yet, if the size was the same. A search for the same guess found a third: a push that had no draft yet was confirmed there.

## Cause

Another volume at another address was guessed to be a replica.

## What was tried

Comparing the bytes that had come refused true replicas, and passed an older model. Samples passed a file that differed in one byte.

## Fix

The three guesses are deleted. Only a folder with the very same manifest is a replica. A transfer that has refused one address tries the next at its `resume`, and so comes back to its own server.

## Test

In `crates/transfer/tests/transfers/replicas.rs`, each seen to fail without the fix:

- `a_file_that_differs_in_one_byte_is_no_replica`
- `a_folder_that_only_has_the_same_size_is_no_replica`
- `a_push_without_a_draft_takes_no_other_volume_at_another_address`
- `a_pull_that_has_refused_another_server_comes_back_to_its_own`

## Cost

[True replicas are refused too](../open/bug-a-transfer-takes-a-replica-for-a-bare-mount-point.md), and the test of a file's replica is now an expected failure.
