# A pull to `out/` replaced the file `out`

Found as: an independent review

## How it showed

`pull_to_file` with the path `out/` or `out/.` replaced a file named `out`, or made one, and succeeded. Such a path can only be a folder's.

## Cause

`Path::file_name` overlooks those endings.

## Fix

Such a path is refused.

## Test

`a_pull_to_a_path_that_can_only_be_a_folder_makes_and_replaces_no_file` in `crates/transfer/tests/transfers/folders.rs`.

    cargo test -p lanebreak-transfer --test transfers only_be_a_folder

## Cost

None.

## Review

An independent review saw the test fail without the fix. By reading, `cp` and Python's `pull_file` keep such an ending of a string, and a server refuses a name that has one.
