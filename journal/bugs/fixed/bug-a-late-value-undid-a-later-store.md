# A store that was given up undid a later one in the cache

Found as: an independent review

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

## Review

An independent review saw both tests fail without the fix. Then four clients stored, gave up stores, deleted, cleared and loaded two keys, 51,000 times in all, and each load was checked against the record.
Without the fix, 4 loads gave a value that had been given up, after a later change was confirmed. With it none did, and none missed a confirmed value.

Floods of offers, for one key or many and from 2 peers or 60,000, held 28 to 32 MiB. A ticket is outdated only once, so no work is quadratic. The worst delete, of a key with every ticket, took 33 ms.

A delete that overtakes a store does not count that store's value, so it can answer that the key had none.
A late delete or clear is within P69, since a call whose outcome is unknown [may still run](../../../docs/promises.md). To order those too would take a ticket for each, which changes the wire.
