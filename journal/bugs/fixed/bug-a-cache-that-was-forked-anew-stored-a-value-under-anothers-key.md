# A cache that was forked anew stored a value under another's key

Found as: an independent review

## How it showed

A Rust supervisor made the cache's `Server`, and served it in a child of `fork`, and then in a second one. A value that came with a ticket of the first was stored under a key that had just been offered to the second (P68).

## Cause

Tickets count up from a random start. [An earlier fix](bug-cache-value-under-anothers-key.md) took that from the system, but `Server::new` drew it, before the fork. `lanebreak cache` does not fork, and was not affected.

## Fix

An offer begins the tickets anew if another process drew their start.

## Test

In `crates/cache/tests/cache.rs`:

    cargo test -p lanebreak-cache --test cache forked_anew

## Cost

None.

## Review

An independent review undid the fix, and the test failed. The check was then in `serve`, which may [itself be called before the fork](bug-a-cache-that-was-bound-after-a-fork-stored-nothing.md).
