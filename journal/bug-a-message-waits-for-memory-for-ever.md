# A message that waits for memory never gets it while shorter ones keep coming

Found as: bulk-5

Status: open

## How it showed

With `memory_bytes` at 30 MB, a pull of 16 MB beside eight steady pulls of 1 MB from the same server was refused, 20 times of 20.

## Cause

A newcomer got memory whoever was waiting, so what a long message waited for never came free.

## What was tried

Nothing yet.

## Test

`crates/lanebreak/tests/links/main.rs`, as root: `cargo test -p lanebreak --test links waits_for_memory`

## Cost

None: nothing has changed.
