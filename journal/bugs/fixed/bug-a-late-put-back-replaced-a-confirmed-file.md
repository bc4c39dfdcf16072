# Without hard links, a failed commit put the old file over a confirmed push

Found as: an independent review, drafts-8 and journal-2

## How it showed

On sshfs without links, a stalled commit lost its turn, failed, and stalled again as it put the old file back. That request arrived just after another server's rename.

## Cause

Without links a file is put back by a rename. A rival removed the source of that rename only after its own.

## Fix

Before its rename, a commit renames each earlier `ID.old` that has an intent to `ID.taken.old`. The file is kept as long as before, and the late rename finds nothing.

## Test

In `crates/transfer/tests/transfers/turns.rs`:

- `without_hard_links_an_old_file_that_is_put_back_late_replaces_no_confirmed_one`

Each was seen to fail without the fix.

## Cost

One rename for each stopped commit.
