# A store that was given up undid a later one in the cache

Found as: an independent review

Status: mended

## How it showed

A client dropped a `set` of 20 MB at about the time when it would have ended. Then it stored another value under that key, or deleted the key, and was told that it had.
In 17 of 110 rounds a later load gave the value that had been given up (P69). Keys that name their contents, as LMCache's do, could only come back after a delete or a clear.

For the same reason, a batch that stored a key twice left whichever value arrived last.

## Cause

Values entered the store in the order in which their handlers ended. A handler that has begun goes on after a cancellation, and may first have megabytes to copy.

## Fix

Tickets are already numbered. One is outdated when a later ticket's value is stored under its key, or that key is deleted, or the cache is cleared.
Its value is then dropped, and its store succeeds, as if it had come just before. The same program then saw none in 143 rounds.

A delete or a clear that was given up can still remove a later value. That is a miss, as an eviction is.

## Test

Two in `crates/cache/tests/cache.rs`:

    cargo test -p lanebreak-cache --test cache -- comes_late stores_twice

## Cost

About 30 bytes for each value on its way, and a hash of its key at a few points. An offer waits while a value enters the store, as a lookup always has. The wire is as it was.
