# A server's upgrade from 44806875 fails a push that is replacing a file

Kind: Restarts, failover and the rest

Users see: If its server is upgraded from 44806875, or goes back to that, a running push over an existing file fails as `Superseded`, though there is no rival. The old file stays. Push again.

Found as: an independent review, trees-9

## Cause

A claim has the old file's version. That now includes [its time of birth](../fixed/bug-a-push-overwrote-an-unpacked-file.md) and [samples of its bytes](../fixed/bug-a-push-replaced-a-file-that-was-rewritten-with-its-time.md), since data was lost without them.
Accepting the old form too would be code for that release alone, and was not built.

## Test

    cargo test -p lanebreak-transfer --test transfers the_last_release
