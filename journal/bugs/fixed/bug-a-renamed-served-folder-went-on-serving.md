# A folder's pull went on from a served folder that had been renamed

Found as: an independent review, ops-27

## How it showed

After `mv data archive`, the rest was served, and `cp -r` exited 0. A file's pull was refused.

## Cause

An offered folder had a descriptor of the root, and never looked at its path again.

## Fix

A served `Tree` asks its `Root` before each opening.

## Test

`a_served_folder_that_is_renamed_gives_no_further_pieces` in `crates/transfer/tests/folders/changes.rs` failed without the fix.

## Cost

Two more system calls for each file that the source opens.
