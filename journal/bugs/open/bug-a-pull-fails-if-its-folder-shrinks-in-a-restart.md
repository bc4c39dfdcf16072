# A pull fails if its folder is emptied, or is swapped for a smaller one while its server restarts

Kind: Restarts, failover and the rest

Users see: A pull fails as `Changed` if, while its server is down, a smaller folder takes its folder's name or a subfolder is emptied. So it does if its folder is left with no bytes, or shrinks on a server of 44806875 or in a restart during its first hashing. Pulling again gives the new version.

Found as: what is left of [a pull that failed whenever its folder shrank](../fixed/bug-a-pull-fails-if-its-folder-shrinks.md)

## What was tried

[Files and subfolders that are removed from the very same folder](../fixed/bug-a-pull-failed-if-its-folder-was-pruned-in-a-restart.md) are mended.

The rest looks just like an empty disk, a file server that lacks a volume of its own, or the end of an `rm -r`. 44806875 confirmed those, and that is the worse fault.

## Test

    cargo test -p lanebreak-transfer --test folders smaller_one_while_its_server_is_down
