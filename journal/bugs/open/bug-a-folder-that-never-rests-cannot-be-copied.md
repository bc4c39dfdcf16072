# A folder that never rests cannot be copied, unless only its sender's own logs change

Kind: Restarts, failover and the rest

Users see: A folder's copy fails as `Changed` if a file in it that is not named like a log changes all the time, or if it has a live log that is another user's or on a network file system.

Found as: what is left of [last-5](../fixed/bug-a-folder-with-a-live-log-cannot-be-copied.md)

## Cause

No lease shows that such a log is closed between its lines. So it looks like a table that is being saved through one descriptor, which P147 says is refused, and which 44806875 delivered in part.
Files that are rewritten in turn look like a checkpoint that is saved over the last, of which 44806875 delivered a mix.

## What was tried

Logs that can be leased are mended. Taking the others too would bring those wrong answers back.

## Test

    cargo test -p lanebreak-transfer --test folders another_users_live_log
