# A pull relied on the watch of another folder

Found as: an independent review of [pins](../../decisions/a-pull-pins-its-version.md), before any release had them

## How it showed

Within five seconds of one pull, another folder with the same files took the name: a copy by `cp -al`, or a new folder into which a subfolder was moved.
A file was added during the next pull, which succeeded without it (Q96), in 8 runs of 8.

## Cause

The files' times showed the same version, so the source kept its pins, and with them its watch of the earlier folder. At the end that folder had lost its name and had not been written to, so the version counted as outlived.

## Fix

`Pins::take` pins anew unless the name still leads to the watched folder. A subfolder that is replaced already shows as a write to its parent.

## Test

    cargo test -p lanebreak-transfer --test folders earlier_folder_with_the_same_files
