# A resumed folder's copy kept the first run's umask

Found as: an independent review of 0e476101, ops-11

## How it showed

A pull under umask 022 was killed, and run again under 077. The copy had the modes 755 and 644.

## Cause

A copy learns its umask from a folder that it makes. A resumed one believed the folder that the first run had left.

## Fix

Each attempt makes a folder of a new name. Pushes share the code. A file's draft already gets a new file if its mode differs.

## Test

`a_folders_draft_is_resumed_within_the_umask_of_the_new_attempt`, in `crates/transfer/tests/transfers/modes.rs`.

## Cost

One more empty folder in the draft for each attempt.
