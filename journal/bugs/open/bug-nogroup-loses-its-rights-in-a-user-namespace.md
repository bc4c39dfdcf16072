# In a user namespace, a replaced file of `nogroup` loses rights

Found as: an independent review, steward-3

Kind: Restarts, failover and the rest

Users see: A receiver in a user namespace replaces a file whose group is 65534. The new file lacks that group's rights. If the old one had an ACL, only the owner may read the new one.

## Cause

Every group that the namespace does not map also shows as 65534. 44806875 kept the rights, and so [gave one group's to another](../fixed/bug-two-unmapped-groups-were-taken-for-one.md), which is the worse fault.

## What was tried

The namespace's root proves that the group is mapped by trying its powers on the old file. That shows nothing if it may write the file anyway, and other users have no such powers.

## Test

    cargo test -p lanebreak-transfer --test transfers nogroup_keeps
