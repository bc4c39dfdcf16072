# A server that may not look at its folder's path misses a mount over it

Found as: an independent review

Status: open

## How it showed

A server runs as a user who may not enter a folder above the one that it serves. Its host mounts something over the served folder. The server goes on with the folder beneath, where any other [would refuse](bug-a-server-followed-its-renamed-folder.md).
By reading, it misses a rename too if it has no `/proc`, and so does any server that has called `chroot` since it opened its folder. A push then replaces a file in the old folder.

It errs the other way too: once a link on its path is made anew with the same target, as by `ln -sfn`, it refuses transfers until it is restarted.

## Cause

It cannot ask where its path leads. It asks `/proc` where its folder is, and a mount does not change that. Of a link it learns only that the old one has gone.

## What was tried

Renames and switched links are now seen through `/proc`. Refusing whenever the path cannot be looked at would stop every such server for good.
The table of mounts would show a new one, but is too long to read for each piece. After `chroot`, nothing tells where the path leads.

## Test

`a_server_that_may_not_look_at_its_path_notices_a_mount_over_it` in `crates/transfer/src/root_tests.rs` is expected to fail. It needs root. So is the test of the link, beside it, which does not.

    cargo test -p lanebreak-transfer --lib -- mount_over made_anew_as_it_was
