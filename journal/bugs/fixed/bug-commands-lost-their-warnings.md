# Commands lost the warnings of their start, or all of them for a slip in `LANEBREAK_LOG`

Found as: an independent review, operator-15 and operator-16

## How it showed

A server that could not write to /dev/shm never said so. With `LANEBREAK_LOG` empty, or `warning`, or `true`, it did not warn of an unusable key file either.

## Cause

The printer started only after the endpoint was bound, so that the address would come first. And three copies of the filter took an unknown word for a target, in place of the default level.

## Fix

The printer starts first, and its queue is held until the address has been said. `lanebreak-log` reads the variable for the commands, C and Python: targets add to the warnings, and only a level replaces them. A command now reports a filter that it cannot read.

## Test

Those of `lab/cli/tests/operating/warnings.rs`:

    cargo test -p lanebreak-lab --test operating warnings

## Cost

`lanebreak=debug` now also shows other crates' warnings.
