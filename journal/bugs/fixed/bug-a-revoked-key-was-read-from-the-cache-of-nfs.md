# A server that read its keys through one NFS mount missed a change through another

Found as: an independent review of 0e476101, ops-6

## How it showed

One machine mounted an NFS 4.2 export twice. A server read its keys through the read-only mount, and `revoke` wrote through the other. The key worked for as long as anybody watched, also after SIGHUP.
Replacing the file by a rename had the same effect.

## Cause

The reading mount held a delegation, which the file server does not recall for a change by the same machine. A client that holds one trusts its copy of the file's bytes, and also of its name.

## Fix

On NFS every followed file is opened for direct I/O, which passes the cache and asks for no delegation. Another program may have got one, so the file's folder is listed too. That serves key files, members files,
certificates, CA files and CRLs. [The decision](../../decisions/reading-afresh.md) has the attempts, and what is left.

## Test

`keys_written_in_place` and `keys_replaced` in `crates/transfer/tests/file_systems/followed.rs`, which `scripts/test-file-systems` runs on real NFS.

## Cost

On NFS each reading fetches the whole file from its server, four or five times a second, and opens its folder. For a CRL of 100 KB that is 400 KB/s for each endpoint. A CRL of over 1 MiB is read only when it changes. None of this was measured.
