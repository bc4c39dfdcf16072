# A suspect that returns behind a cut path is refused for seconds

Found as: known-7, audit-4

Status: open

## How it showed

One swarm seed with paths in 10,000 to 30,000 fails so. On real processes with one path in eight dead, 61 to 102 calls failed fast 1 to 3.7 s after the server was back.

## Cause

A suspect is probed every 400 ms, and every other probe goes by the old path. So one new path is tried in 800 ms.

## What was tried

[More probes](many-paths.md#a-suspect-that-returns-behind-a-cut-path) cure it, but fail two tests that pin the old policy. Those must be replaced by tests as strict.

## Test

An expected failure in `lab/sim/tests/sim/swarm.rs`.

    cargo test -p lanebreak-sim --test sim a_suspect_that_returns_behind_a_cut_path_is_served_within_a_second

## Cost

None yet.
