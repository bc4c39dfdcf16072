# A push fails if its target is given the time that it had

Found as: an independent review of [the watch on a file](../fixed/bug-a-push-replaced-a-long-file-that-was-patched-with-its-time.md)

Kind: Restarts, failover and the rest

Users see: `touch -m -r f f` on a file that a push is replacing fails that push as `Superseded`. The old file stays. Push again.

## Cause

The kernel reports a write, and the setting of that one time, as the same event. A patch whose time is set back leaves the same times too, and must fail the push.
Only a hash of the whole old file, from before the event, would tell the two apart. Nothing was built.

## Test

    cargo test -p lanebreak-transfer --test transfers only_given_the_time
