# Unchanged blocks were sent if a file had a new header, or had grown

Found as: an independent review, files-11

## How it showed

62 to 67 of 67 MB were sent, where at most three blocks differed from the folder beside the new one.

## Cause

An earlier file was given up at its first block that differed, and a folder was a candidate only if some file had the same length.

## Fix

Every block is tried. A file of the same name and another length counts as half as alike.

## Test

`blocks_are_taken_from_a_file_that_has_since_got_a_new_header_and_grown` in `crates/transfer/tests/folders/versions.rs` failed without the fix.

## Cost

A wholly new version reads and hashes up to three earlier ones in vain, before its first piece is fetched.
