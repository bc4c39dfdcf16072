# A pull fails if its folder shrinks, where it should take the new version

Kind: Restarts, failover and the rest

Users see: If a folder only loses files during a pull, or loses files and over half of its bytes, or every file of a subfolder that stays, the pull fails as `Changed`. Pulling again gives the new version.

Found as: the cost of [the fix of files-1 and ops-2](../fixed/bug-a-pull-confirmed-the-remains-of-its-folder.md)

## Cause

By Q96, a pull takes a changed folder's new version. But a folder that is being removed, or a mount point without its volume, looks like a smaller version, and 44806875 confirmed those.
A pull now takes no such version. That old bug was the worse one, so the fix stays.

## Test

    cargo test -p lanebreak-transfer --test folders a_much_smaller_one
