# A rename hid a write from a crowd

Found as: an independent review of [pins](../../decisions/a-pull-pins-its-version.md), before any release had them

## How it showed

While two hosts pulled, a file was added and the folder renamed at once. The source was killed three seconds later. One host finished from its peer without the file (Q96), in 8 runs of 15.

## Cause

The lookout, which warns a crowd, only listed the folder. If that had gone it kept its last verdict, and never asked the watch.

## Fix

The lookout keeps no verdict, and warns unless it can vouch for the version. If the folder has lost its name or an entry, that takes the same check as the end of a pull. If not, the pinned files must still be unwritten.
So a crowd now waits for a dead source that had lost a folder which it had not pinned.

## Test

    cargo test -p lanebreak-transfer --test folders a_write_that_a_rename_hides
