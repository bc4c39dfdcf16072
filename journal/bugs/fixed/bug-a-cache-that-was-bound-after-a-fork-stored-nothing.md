# A cache that was bound after a fork stored nothing

Found as: an independent review

## How it showed

A Rust supervisor called `Server::serve`, and bound the builder in a child of `fork`. A store then ended *unknown* at its timeout. It was never confirmed. `lanebreak cache` does not fork, and was not affected.

## Cause

`serve` starts the threads that store, delete and clear, and a child has none of its parent's threads.

## Fix

The first such request starts them again, if they are another process's. The tickets begin anew at the first offer, and no longer in `serve`, or the children [would share them](bug-a-cache-that-was-forked-anew-stored-a-value-under-anothers-key.md).

A child also lacks the thread that claims memory ahead. It now sends that no reports, which took 16 bytes for each store and were never freed.

## Test

In `crates/cache/tests/cache.rs` and `crates/cache/src/server/tests.rs`. Each of the three parts was left out, and a test failed.

    cargo test -p lanebreak-cache -- forked_from_one_builder keeps_no_reports

## Cost

One `getpid` for each offer and each value stored. It was not measured.

## Review

An independent review bound each of 50 builders in a child and then in the parent. Both stored, loaded, deleted and cleared, and the parent's threads ended.
