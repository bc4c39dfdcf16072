# A push replaced what its server's own host had written after the fence looked

Found as: an independent review

## How it showed

A draft wrapped one of a `Folder` or a `MemoryStore`, and took its time before it passed the commit on. The server's host wrote the object meanwhile. The push replaced that, and succeeded.
With a bare `MemoryStore` the same can happen in the instant between the fence's look and the commit.

## Cause

The fence looks before `Draft::commit`. A file's draft looked again before its rename, but compared with what it had found as its own commit began. A draft in memory did not look again.

## Fix

Both note the object's version as they are opened, which is before the fence's last look, and replace no other. In memory that is one step, under the store's lock.

## Test

`a_push_does_not_replace_what_the_servers_own_host_wrote_after_the_fence_had_looked` in `crates/transfer/tests/transfers/rivals.rs`.

    cargo test -p lanebreak-transfer --test transfers fence_had_looked

## Cost

If the host replaces an object while a draft of it is open, a new push that takes that draft over makes two passes. A `Draft` that wraps neither kind must still guard against its own host.

## Review

An independent review undid each half of the fix, and saw the test fail each time. Looking for the like, it found that [a server followed its own folder](bug-a-server-followed-its-renamed-folder.md) when that was renamed.
