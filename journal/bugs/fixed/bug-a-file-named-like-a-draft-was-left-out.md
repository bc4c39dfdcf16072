# `cp -r` left out a user's `.lanebreak-draft-notes.txt`

Found as: an independent review, ops-26

## How it showed

The copy exited 0 without that file.

## Cause

A survey skipped every name with a draft's prefix.

## Fix

It skips only those that go on with a draft's hash. Any other fails the copy with an error that names the file, since no served name may have that prefix.
The first fix asked for 32 digits. A review pointed out that 0.1.0 could leave a name with 16: `drafts_of_every_release_are_left_out`.

## Test

`a_file_whose_name_only_begins_like_a_drafts_is_refused_and_not_left_out` in `crates/transfer/tests/folders/paths.rs` failed without the fix.

## Cost

None.
