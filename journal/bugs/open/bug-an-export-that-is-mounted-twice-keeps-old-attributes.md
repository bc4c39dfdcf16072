# With one export mounted twice, a pull has its file's former mode

Found as: an independent review of 0e476101, what remains of ops-6

Kind: Security holes

Users see: If a machine mounts one export of NFS 4 twice, a `chmod` through one mount may not show through the other. A pull from there then gets the former mode, which may let others read the copy. If another program there has read them, the machine can also miss a CRL of over 1 MiB that is rewritten in place, or a key file that is replaced in a huge or unlistable folder. Make such changes through the mount that Lanebreak reads, or from another machine.

## How it showed

A file was read through one mount, and made private through the other. A pull through the first arrived as 0644. The cases of the CRL and the key file follow from the code, and were not run.

## Cause

The reading mount holds a delegation, which the file server does not recall for the same machine. The client then answers every question about attributes itself, so `stat` shows the former mode too.

## What was tried

[Direct reads and a listing of the folder](../../decisions/reading-afresh.md) get a file's bytes and its name past a delegation. `statx` with `FORCE_SYNC` does not get its attributes, and no call was found by which a reader gives a delegation back.

## Test

An expected failure in `crates/transfer/tests/file_systems/scenes.rs`: `pulled_after_chmod`, which `scripts/test-file-systems` runs on real NFS.
