# A pull fails if its folder shrinks while its server restarts

Kind: Restarts, failover and the rest

Users see: A pull fails as `Changed` if its folder loses files and bytes while its server is down, or on a server of 44806875, or is left with no bytes at all. Pulling again gives the new version.

Found as: what is left of [a pull that failed whenever its folder shrank](../fixed/bug-a-pull-fails-if-its-folder-shrinks.md)

## Cause

A server that is back before its volume, or with an empty or an old disk, shows the same. 44806875 confirmed those, and that is the worse fault.

## Test

    cargo test -p lanebreak-transfer --test folders while_its_server_is_down
