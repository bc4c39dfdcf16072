# A replaced key file was never seen on SMB

Found as: an independent review, admin-12

## How it showed

A server read its keys from a default `cifs` mount. Another host renamed a new file over it. The removed key still worked 90 s later (P122, P182).

## Cause

Linux puts off the close of an SMB handle, and gives it to the next open. A reading every 250 ms so kept the old file's handle for good.

## Fix

On SMB, each reading of a file of keys or members asks about its locks, which makes the close real.

## What else was considered

A small program polled such a file in six ways, under Linux 6.1 and Samba 4.17. `statx` with `AT_STATX_FORCE_SYNC`, `O_DIRECT`, and both together still read the old file 9 s later. With `F_GETLK` the next reading was new.

## Test

`crates/python/tests/test_key_file_on_smb.py` has `strace` give a key file the type of SMB, and demands the question at each reading. It fails with 44806875.
What the SMB client makes of that question is shown only by the review's script, which boots a machine with Samba.

## Cost

One more round trip for each reading on SMB.
