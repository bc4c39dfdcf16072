# A confirmed replacement lacked its rights

Found as: an independent review, ops-19, and a lead of the same report

## How it showed

After lost power on ext4 without a journal, a confirmed file was root's, with mode 0600. So was one whose `fchown` had failed for want of room.

## Cause

The rights were given after the file's only sync. Their errors were all ignored, since some file systems refuse such calls.

## Fix

On a local file system the file is synced again after its rename. Only a refusal is ignored, and any other error fails the commit.

## Test

In `crates/transfer/tests/transfers/operators.rs`:

- `a_replacement_has_its_rights_on_a_disk_without_a_journal`

In `crates/transfer/tests/transfers/rights.rs`:

- `a_replacement_whose_disk_fails_to_store_its_rights_is_not_committed`

Each was seen to fail without the fix.

## Cost

One more sync for each file.
