# A transfer fails if its server comes back with another disk

Found as: the cost of [noticing a missing volume in a container](../fixed/bug-a-transfer-went-on-without-its-volume-in-a-container.md), and volumes-11

Kind: Restarts, failover and the rest

Users see: If a server restarts during a transfer with its folder on another disk, or with a link switched to one, a push fails. So does a pull, unless it finds a replica. Starting the transfer again succeeds.

## Why no fix is possible

A container sees the same if its host's disk has been replaced, and if that is only late: another folder at its mount point. In the second case a push that goes on is lost, as it was with 44806875. Only later events tell the two apart.

## Test

    cargo test -p lanebreak-transfer --test folders another_disk_for_good
