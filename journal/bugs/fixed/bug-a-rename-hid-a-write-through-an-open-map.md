# A rename hid a write through an open map

Found as: an independent review of [pins](../../decisions/a-pull-pins-its-version.md), before any release had them

## How it showed

In tmpfs, a file that had been sent was read and then written through a map that stayed open. The folder was renamed, and the pull succeeded with the earlier bytes (Q96), in 4 runs of 4.

## Cause

Such a write raises no event and moves no time. A survey finds the writer by a lease, but the check of a version without its folder asked for none.

## Fix

That check asks for a lease on each pinned file, as a survey does, and then reads the watch. A writer either has its file open still, or has raised an event by closing it.

## Test

    cargo test -p lanebreak-transfer --test folders through_an_open_map
