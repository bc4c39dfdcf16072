# A folder with a live log cannot be copied

Kind: Restarts, failover and the rest

Users see: If a file is written more often than once a second, as a log may be, each copy of its folder fails as `Changed`. On an overlay, such as a container's own file system, a write every four seconds is enough, a copy of the file alone fails too, and a pull can take 40 s to fail.

Found as: an independent review, last-5

## Cause

This is the price of two fixes. A copy begins only once [its folder has rested for a second](../fixed/bug-a-folder-was-confirmed-without-its-later-files.md), and a file on an overlay is delivered only [five seconds after its last write](../fixed/bug-a-half-written-file-of-another-user-was-confirmed.md).
44806875 copied a small folder between two lines, in 0.1 s. But a log between two lines looks like a checkpoint between two shards, and it confirmed those too. That was the worse bug, so the fixes stay. No cure has been tried.

## Test

    cargo test -p lanebreak-transfer --test folders a_live_log

It shows a push, and no overlay.
