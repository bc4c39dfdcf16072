# Pulls fail after a host dies within a commit's rename on a network file system

Found as: an independent review of [the deleted object that returned](../fixed/bug-a-deleted-object-returns-on-a-network-file-system.md)

Kind: Restarts, failover and the rest

Users see: A host dies within the rename that commits a file on NFS or FUSE, while a program on that host has the old file open. Pulls of that name then fail, with an error that names a kept copy of the old file. Copy that back, or push again. No bytes are lost.

## Cause

The client of NFS replaces an open file in two requests: it renames the old file to `.nfsXXXX`, and then renames the new one into place. If its host dies between them, the name is empty. That falls short of P57 and Q82.

## Why it stays

Take two runs. In A the host dies between the two requests. In B it dies just before the first, and a user then deletes the object. Both leave an empty name and the same hidden folder, since the two requests are one system call, and the commit can record nothing between them.
A reader that serves the old file in A brings a deleted object back in B. So it fails in both, and says what to do.

| Option | Why not |
|---|---|
| Put the old file back | That was the earlier behaviour, and deleted objects returned |
| Look for a `.nfsXXXX` link to the old file | Deleting an open file leaves the same link, and the client removes it at the last close |
| Move the old file away under a recorded name, as on SMB | NFS does not tell whether the file is open, so the name would vanish briefly in every commit |

`mv` and rsync replace a file by the same system call, and so by reasoning leave the same empty name, with no record of it.

## Test

    cargo test -p lanebreak-transfer --test transfers a_host_has_died_within_its_rename
