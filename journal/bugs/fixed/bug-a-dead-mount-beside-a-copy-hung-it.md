# An unrelated dead mount beside the destination hung `cp -r`

Found as: an independent review, ops-17

## How it showed

`cp -r HOST/step /mnt/` had not ended after 40 s, while `/mnt/other` did not answer.

## Cause

The search for earlier versions looked into every folder beside the new one.

## Fix

It crosses no mount, by `RESOLVE_NO_XDEV`. A kernel without `openat2` cannot refuse that, and searches as before.

## Test

In `crates/transfer/tests/transfers/operators.rs`:

- `a_copy_looks_into_no_mount_beside_it`

Each was seen to fail without the fix.

## Cost

An earlier version on a mount of its own is not reused.
