# An equal folder was said to have other contents

Found as: an independent review, files-12, drafts-13 and design-2

## How it showed

`cp -r` said "exists with other contents" of a folder with a hole in a file, or with a file that it could not read.

## Cause

A folder in place was compared as a draft is, where a hole or an error only means that a block must be fetched.

## Fix

It is read back as a complete draft is. An error is reported as such, with its file if the caller may pull.

## Test

In `crates/transfer/src/folders/draft_tests.rs`:

- `a_folder_in_place_that_has_a_hole_for_its_zeros_is_the_same_version`
- `a_folder_in_place_with_an_unreadable_file_is_not_said_to_differ`

Each was seen to fail without the fix.

## Cost

A folder in place is read from the disk, and not from the cache.
