# `cp -r` refused relative paths below a folder that its user may not enter

Found as: an independent review, field-7

## How it showed

`cp -r step-100 HOST/` and `cp -r HOST/model .` failed with "Permission denied", where single files went both ways.

## Cause

The path was made absolute.

## Fix

Both keep a descriptor of the working directory, as a file's pull does.

## Test

`relative_paths_work_below_a_folder_that_may_not_be_entered` in `crates/transfer/tests/folders/paths.rs` failed without the fix.

## Cost

None.
