# While 4,096 different names hang in the resolver, a call by a new name fails

Found as: an independent review

Status: open

## How it showed

With 4,096 lookups hanging for 10 s, a call by a name that resolves at once ended "not executed": the lookup took too long. Names that had resolved before are not affected.

## Cause

The system's resolver cannot be interrupted, so each lookup holds a thread, and those are bounded (`names/lookups.rs`).

## What was tried

The bound was raised from 512, and lookups that nobody waits for no longer start. Any bound leaves this case. Only a resolver of our own would remove it, and that would not follow the host's configuration.

## Test

`crates/lanebreak/tests/names.rs`. It depends on how many threads the host allows, so it only reports its result.

    cargo test -p lanebreak --test names every_lookup_hangs

## Cost

None.
