# A pause amid a reading of the key file lets a removed key in

Found as: an independent review, again-5

Kind: Security holes

Users see: If a server is paused while it reads its key file, and a key is removed meanwhile, it serves that key on waking until it has read the file anew. That takes about 0.35 s, or longer if the file is slow.

## How it showed

Each open of the file took 0.1 s, and the server was stopped during one for 3 s. In three runs, 795 to 1,008 calls of the removed key succeeded, 3 s after its removal (P182). None did when the pause fell between two opens.

## Cause

`Freshness::during` counts no time for a reading, so that a slow file holds up no call. It takes a pause for a slow file, and `key_file.rs` then confirms a text that was opened before the pause.
This is what [an earlier fix](../fixed/bug-a-paused-server-ran-a-removed-keys-calls.md) left.

## What was tried

No fix has been attempted. The watchdog's lateness might tell a pause from a slow file.

## Test

An expected failure in `crates/python/tests/test_revocation.py`. A FIFO that is renamed over the file keeps the reading going through the pause, and until the call has ended.

    scripts/test-python -k paused_amid_a_reading
