# A similar file under a bare mount point passes for a replica

Found as: an independent review, what is left of [volumes-4](../fixed/bug-the-guard-of-volumes-refused-replicas-and-missed-mounts.md)

Kind: Wrong answers

Users see: A server in a container comes back at another address, and before its host's disk. A running pull takes the file under the mount point, whole, if that has the same length, start, middle and end. So does a folder's pull that had no manifest yet, if the size is the same.

## What was tried

Comparing the bytes that had come [refused true replicas, and passed an older model](../fixed/bug-the-guard-of-volumes-refused-replicas-and-missed-mounts.md).
A server can die before it has read its whole file, and nothing then shows what the rest held. So only refusing every replica would cure this, and a pull is promised to follow its server's name.

## Test

    cargo test -p lanebreak-transfer --test transfers differs_in_one_byte
