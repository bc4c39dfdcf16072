# A resumed `cp -r` wrote three shards into one file

Found as: an independent review, files-5

## How it showed

`hardlink` was run while a killed copy's draft lay there. The next `cp -r` exited 0, and three shards had the bytes of the last.

## Cause

A draft's unwritten files are all zeros, so the tool linked them. A folder's draft was adopted by its names and lengths.

## Fix

As in a file's draft, only a regular file of ours with one name is written to. An unfinished file that has a second name is first replaced by a copy.
Each write checks the number of links too, since the tool may run during the copy.

## Test

In `crates/transfer/src/folders/draft_tests.rs`:

- `no_block_is_written_through_a_link_to_another_file`

Each was seen to fail without the fix.

## Cost

After `cp -al` of a draft, its unfinished files are copied.
