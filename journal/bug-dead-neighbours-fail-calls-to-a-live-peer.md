# Calls to many dead hosts of the same subnet make calls to a healthy one fail

Found as: bulk-8

Status: open

## How it showed

With 240 dead addresses being called, and Linux's default `wmem_max`, 43 to 87 of some 600 short calls to a live peer failed. With
send buffers of 4 MiB none did.

## Cause

A packet that waits for ARP counts against its socket for 3 s. Hellos to the dead peers go round all paths, every socket fills, and
what is for live peers is dropped too.

## What was tried

Nothing yet. Tries to silent peers need sockets of their own, or must back off while sends are refused.

## Test

`crates/lanebreak/tests/links/main.rs`, as root: `cargo test -p lanebreak --test links dead_neighbours`

## Cost

None: nothing has changed.
