# A key file that is emptied leaves its keys working

Kind: Security holes

Users see: Removing a key expels nobody if the server's file then looks like a failed write: it is empty, or unusable and without any key that is in use, or seems cut short before that key. The server warns. Replacing the last key, or commenting it out, does expel its holders.

Found as: an independent review, one case of grpc-7

## Cause

Two promises ask opposite things of the same bytes. By P113 and P182, a removed key stops working within a second. By P122, an endpoint keeps its keys while the file is unusable.
`fetch-keys > cluster.key` leaves an empty file while the command runs, and for good if it fails. So does deleting the only line.

## What was tried

[The rule for a bad file](../fixed/bug-a-removed-key-survived-a-bad-or-changing-file.md) mends every case in which the file still names a key that is in use, even in a comment, and does not look cut short before the removed one.
No rule can tell the two empty files apart. Expelling on both would let one failed fetch of a secret stop a whole fleet, and `sighup_rotates_keys_under_load_and_a_bad_file_changes_nothing` demands that it does not.
Expelling after a longer wait would break both promises.

## Test

    cargo test -p lanebreak --test api deleting_the_only_key
