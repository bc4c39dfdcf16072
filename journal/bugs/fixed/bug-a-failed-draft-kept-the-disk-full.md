# One failed push's draft kept the disk full

Found as: an independent review, ops-4

## How it showed

A push of 100 MiB to a disk of 64 MiB failed. Every later push to another name then failed too.

## Cause

Only drafts of the same name were removed for room.

## Fix

If those give none, the idle drafts beside the destination go, and then those in the served folder's other folders on that disk. The search ends after 100,000 names.
A draft is idle if its lock is free on a local file system. A server keeps a failed file's draft for 30 s. On a network file system a file's draft goes after a minute without a write, and a folder's only for its own name.

## Test

In `crates/transfer/tests/transfers/operators.rs`:

- `idle_drafts_of_other_names_make_way_on_a_full_disk_and_open_ones_do_not`

Each was seen to fail without the fix.

## Cost

A transfer whose draft has made way sends everything again.
