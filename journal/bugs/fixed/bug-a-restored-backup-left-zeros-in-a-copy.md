# A backup that was restored during a push left zeros in the confirmed copy

Found as: an independent review, files-6

## How it showed

A backup that held a draft was restored over the served folder, by `tar` or `cp -a`. The push exited 0, with 26 to 28 of 64 MiB wrong. It hit files and folders.

## Cause

What had arrived was known only in memory. The commits checked names, lengths and inodes.

## Fix

A draft is read back before its commit: a folder against its manifest, and a file against a running checksum of what was written. Its files must then keep their lengths and times until the rename.
A file that another program keeps open to write is replaced by a copy. The transfer then sends what differs. The report proposed to watch change times instead; see [reading drafts back](../../decisions/drafts-are-read-back.md).

## Test

In `crates/transfer/src/folders/draft_tests.rs`:

- `a_backup_that_is_restored_over_a_draft_spoils_no_copy`
- `a_draft_that_changes_after_it_was_read_back_is_not_committed`
- `a_file_that_another_program_has_open_to_write_does_not_become_part_of_the_copy`

In `crates/transfer/src/disk/file_draft_tests.rs`:

- `a_draft_that_another_program_has_written_to_is_not_committed`
- `a_transfer_whose_draft_is_overwritten_sends_it_again`
- `a_draft_that_is_written_to_while_it_waits_for_its_turn_is_not_committed`
- `a_left_over_that_another_program_has_open_to_write_does_not_become_the_object`

Each was seen to fail without the fix.

## Cost

One reading from the disk, for files too.
