# A folder's push moves to a clone of its disk that has its draft

Found as: an independent review, what is left of [steward-4](../fixed/bug-a-push-moved-to-a-clone-with-an-older-draft.md)

Kind: Lost data

Users see: A server's name also leads to a standby, whose disk is a snapshot that holds a folder's interrupted push. If the server restarts during another push to that name, the standby may confirm it. So it may for a file, if the snapshot was taken during that very push.

## Cause

A folder's draft keeps its name from one push to the next, so the clone shows the same drafts as a shared folder would.

## What was tried

Comparing the drafts' names mended this for files. Never moving to another server would cure the rest, and end failover within a shared folder. That was not built.

## Test

    cargo test -p lanebreak-transfer --test transfers clone_that_has_its_draft
