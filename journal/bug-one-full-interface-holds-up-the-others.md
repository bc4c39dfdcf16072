# One full interface holds up the long messages for all others

Found as: bulk-7

Status: open

## How it showed

A server on a wildcard has two interfaces. While 16 callers kept the one of 100 Mbit/s full, 10 of 12 pulls of 64 MB over the
other, idle one were refused. TCP took 0.07 to 0.23 s.

## Cause

A bulk thread has one data socket for a path, whatever the destination, and limits what waits in it. One blocked batch stops all of
its sending.

## What was tried

Nothing yet. It needs a data socket, a limit and a blocked batch for each outgoing interface.

## Test

`crates/lanebreak/tests/links/main.rs`, as root: `cargo test -p lanebreak --test links a_full_link`

## Cost

None: nothing has changed.
