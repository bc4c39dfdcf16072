# After a backup by hard links, a folder's unfinished file needs twice the room

Kind: Restarts, failover and the rest

Users see: If a folder's destination is backed up by `cp -al` during the copy, what its unfinished files hold takes room twice. A pull of a folder with one file of 60 MiB, to a disk of 90, fails with "No space left on device" after a backup at 35 MiB.

Found as: an independent review, last-7

## Cause

This is the price of [an earlier fix](../fixed/bug-a-resume-wrote-through-hard-links.md). `replace_linked_files` in `folders/hidden.rs` copies each unfinished file that has a second name. [Sparing the finished files](../fixed/bug-a-linked-folder-draft-needed-twice-the-room.md) does not help if one file has all the bytes.
44806875 needed no more room, since it wrote through the link and so altered the backup. That was the worse bug, so the fix stays.

No cure is possible where files cannot share blocks, as on ext4 and tmpfs. The backup must keep its 35 MiB, and the copy needs 60 in another file, which is more than 90.

## Test

    cargo test -p lanebreak-transfer --lib the_room_that_an_unfinished_file_needs
