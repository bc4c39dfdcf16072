# A server's return to bcfcbf23 fails a push that is replacing a file

Kind: Restarts, failover and the rest

Users see: If its server goes back to bcfcbf23, a running push over an existing file can fail as `Superseded`, though there is no rival. The old file stays. Push again.

Found as: an independent review, what is left of [trees-9](bug-an-upgrade-supersedes-a-running-push.md)

## Cause

On ext4 and XFS, and wherever a time is a whole second, that release has samples of a file's bytes in its version. [Ours has none](../../decisions/gits-rule-for-a-changed-file.md).
A pusher would have to keep a claim of each form, and show the weaker when the other is refused. That was not built.

## Test

    cargo test -p lanebreak-transfer --test transfers the_last_release_gave

## Fix

The case cannot arise since wire version 4. A pusher does not talk to that release at all, and its push fails with the error that names both versions.
The test went with the code that read that release's claims.
