# A paused commit of a server of wire version 2 can replace a later push

Kind: Lost data
Users see: A server of wire version 2 shares a folder with a newer one, and is paused in the instant before a commit's rename. When it goes on, it replaces what was pushed through the newer server meanwhile. Upgrade such servers together.
Found as: an independent review, C11. It was traced by reading that version, and not run.

## Cause

That version takes no [turn](../../decisions/one-commit-protocol.md). Its finished draft lies beside the object, as `.lanebreak-draft-HASH-SUFFIX`, and a newer commit does not remove it.
Servers of wire version 3 all take the turn.

## What would mend it

A commit could remove such drafts in its turn. Their suffix can be random, so each commit would list the object's whole folder, for the sake of that version alone. That has not been built.

## Test

`a_paused_commit_of_a_server_from_before_the_turn_replaces_no_later_push`, in `crates/transfer/tests/transfers/shared_folders.rs`. It plays the old server's two steps.
