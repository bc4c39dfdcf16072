# A server's return to 44806875 fails a push that is replacing a file

Kind: Restarts, failover and the rest

Users see: If its server goes back to 44806875, a running push over an existing file fails as `Superseded`, though there is no rival. The old file stays. Push again.

Found as: an independent review, what is left of [trees-9](../fixed/bug-an-upgrade-supersedes-a-running-push.md)

## Cause

That release compares a claim with a file's inode, length and time alone. Our versions have [its time of birth](../fixed/bug-a-push-overwrote-an-unpacked-file.md) and [samples of its bytes](../fixed/bug-a-push-replaced-a-file-that-was-rewritten-with-its-time.md) too, since data was lost without them.
A pusher would have to keep a claim of each form, and show the weaker when the other is refused. That was not built.

## Test

    cargo test -p lanebreak-transfer --test transfers the_last_release_gave
