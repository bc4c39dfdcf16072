# A file with a log's name was copied in part, outdated, or as a mix

Found as: independent reviews: what was left of trees-1 and trees-2, and keeper-3

## How it showed

Each of these copies succeeded, against Q96 or P147:

- A table that was being saved by appending to `metrics.csv` arrived with its first rows.
- A `metrics.json` that was replaced by a longer one half way through a copy arrived as the old one.
- On an overlay, a file with such a name did not have to settle. So a process that the sender could not see could rewrite it through a map.

## Cause

[An earlier fix](bug-a-folder-with-a-live-log-cannot-be-copied.md) guessed from a file's name that its later lines did not matter.

## Fix

The guess is gone, with the earlier versions that a server kept on offer for it, and its search of other processes' maps. Every change of every file is a change of its folder.

## Test

`crates/transfer/tests/folders/logs.rs`. Its four tests without a mark failed before the fix.

## Cost

[A folder with a live log cannot be copied](../open/bug-a-folder-that-never-rests-cannot-be-copied.md) while lines keep coming. The copy fails with an error that says so.
