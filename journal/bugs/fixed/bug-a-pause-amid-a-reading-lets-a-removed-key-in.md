# A pause amid a reading of the key file lets a removed key in

Found as: an independent review, again-5

## How it showed

Each open of the file took 0.1 s, and the server was stopped during one for 3 s. In three runs, 795 to 1,008 calls of the removed key succeeded, 3 s after its removal (P182). None did when the pause fell between two opens.

## Cause

`Freshness::during` counts no time for a reading, so that a slow file holds up no call. It takes a pause for a slow file, and `key_file.rs` then confirms a text that was opened before the pause.
This is what [an earlier fix](bug-a-paused-server-ran-a-removed-keys-calls.md) left.

## Test

It was an expected failure in `crates/python/tests/test_revocation.py`. A FIFO that is renamed over the file keeps the reading going through the pause, and until the call has ended.

    scripts/test-python -k paused_amid_a_reading

## Fix

A second thread now does the reading, and the first looks at the clock every 100 ms while it waits. Only time that it has seen pass is excused, and a reading with a gap in it is made again.
At first it looked at the clock only after it had asked, and so missed a pause in one run of twenty.
The watchdog was not used, since an idle endpoint's must not wake.

The test kept its file hanging until the call had ended. A file that hangs keeps its keys (P122), so the reading now ends when the server wakes, and the call already waits in the socket.

## Cost

One more thread for each endpoint that follows a file.
