# A key file that is emptied leaves its keys working

Kind: Security holes

Users see: If you revoke a key by emptying the key file, the key goes on working, and the server logs a warning. The same goes for any edit that leaves the file looking like a failed write: cut short before that key, or unusable and without any key that is in use.

What to do: Use [`lanebreak revoke`](../../../docs/roles.md#shutting-a-caller-out), which comments the key out. That works even for the last key.

Proof: `fetch-keys > cluster.key` leaves the same empty file when it fails. A server that dropped its keys for an empty file would let one failed fetch stop the whole fleet.

Other tools: Each picks one of the two harms. sshd locks everybody out if `authorized_keys` is empty, and nginx keeps its last good configuration if the new one is invalid.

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
