# A transfer does not go on at a replica on another disk

Found as: an independent review, volumes-1 to volumes-3. They are back as the cost of [taking no similar file for a replica](../fixed/bug-a-similar-file-passes-for-a-replica.md)

Kind: Restarts, failover and the rest

Users see: A file's pull fails if its server dies and its name leads on to a replica on another disk. So does a folder's pull that had no manifest yet, and a push that had no draft yet. Starting it again succeeds, and a pull to a file keeps the pieces that it had.

## What was tried

Two rules let a replica pass: the bytes that had come, and then samples. Each also passed another file under a bare mount point, which is the worse fault. 44806875 has no guard, and passes both.

A server can die before it has read its whole file, and nothing then shows what the rest held. Asking for every piece's hash first would prove a replica after any later death. That would read each file twice, and was not built.

## Test

    cargo test -p lanebreak-transfer --test transfers goes_on_from_a_replica
