# A backup made an older save look new, and a pull confirmed a mix of two

Found as: an independent review of the fix for suspects-1

## How it showed

A trainer ran `cp -al model backup`, wrote its new shards within a second, and deleted the old ones during a pull. The pull succeeded with the shards of both saves, in 3 runs of 3. Without the backup it failed as `Changed`.

## Cause

The source compared only the times at which the files had arrived. A new link moves a file's time of change as a rename does, so the old shards seemed to have come with the new.

## Fix

It also compares their times of writing, which a link and `cp -a` keep (`folders/dates.rs`).

## Test

`a_mix_of_two_saves_is_not_delivered_though_the_older_one_has_just_been_linked_or_copied`, in `crates/transfer/tests/folders/pins.rs`.

## Cost

[The limit on pruning](../open/bug-a-pull-fails-if-its-pinned-version-looks-half-done.md) now holds for a folder's copy as it does for the folder.
