# An excluded name hid writes under a link

Found as: an independent review of [pins](../../decisions/a-pull-pins-its-version.md), before any release had them

## How it showed

A folder had the link `latest` to `step-1`, and was pulled with `--exclude '/step-*/*'`. Files were added to `step-1`, and the folder was renamed. The pull succeeded without them (Q96), in 4 runs of 4.

## Cause

`inotify` gives one watch descriptor for each inode. The watch kept one path for each descriptor, the last in order, and judged the events by that.

## Fix

The watch keeps every path. A new entry is a write unless it is left out under all of them.

## Test

    cargo test -p lanebreak-transfer --test folders subfolder_with_two_names
