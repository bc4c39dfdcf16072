# A pull fails if its folder loses a file while its server restarts

Kind: Restarts, failover and the rest

Users see: A pull fails as `Changed` if, while its server is down, its folder loses a file or one that lacks a file takes its name. So it does if a file goes during the first hashing, or from a version that is not pinned. Pulling again gives the new version.

Found as: what is left of [a pull that failed whenever its folder shrank](../fixed/bug-a-pull-fails-if-its-folder-shrinks.md)

## What was tried

[A pinned version](../../decisions/a-pull-pins-its-version.md) is delivered whole, but pins do not outlast their process. Q96 allows this failure.
[Taking the very same folder after a wait](../fixed/bug-a-pull-failed-if-its-folder-was-pruned-in-a-restart.md) was undone, since it also took what a paused removal had left.

The rest looks just like an empty disk, a file server that lacks a volume of its own, or the end of an `rm -r`. 44806875 confirmed those, and that is the worse fault.

## Test

    cargo test -p lanebreak-transfer --test folders smaller_one_while_its_server_is_down
