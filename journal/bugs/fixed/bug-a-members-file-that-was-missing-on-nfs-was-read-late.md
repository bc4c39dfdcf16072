# A members file on NFS that had been missing was not read for half a minute

Found as: an independent review of 0e476101, ops-4

## How it showed

Another host moved the file away, and put the new one there half a second later. The service noticed after 30 s.

## Cause

The file's kind and length were checked first. That failed while the client remembered that the file was missing, so the reading that refreshes the name never ran.

## Fix

Only the reading's own error counts, as for certificate files.

## Test

`missing_members` in `crates/transfer/tests/file_systems/followed.rs`, which `scripts/test-file-systems` runs on real NFS.

## Cost

None.
