# On a network file system, a deleted object returns after a killed commit

Kind: Wrong answers
Users see: A host is killed in the instant before a commit's rename on NFS, SMB or FUSE. If the object is then deleted before the next push to its name, the next pull or push puts the killed push's file there.
Found as: an independent review, what is left of drafts-4, C7 and journal-3

## Cause

Those clients may remove a rename's target and then fail. So an empty name beside a stopped commit is taken for that commit's work, and its spare is put in place.

## Attempts

It is [mended on local file systems](../fixed/bug-a-deleted-object-came-back-after-a-killed-commit.md).

Elsewhere two histories leave the same names and files: the client removed the target and died, or it died and a user removed the target. No reader can tell them apart.
Putting nothing back would lose a confirmed object in the first, as `a_pull_finds_a_file_that_a_stopped_commit_has_moved_out_of_its_way` shows. That is the worse fault.

No record helps. The client's removal and its rename are one system call, so the commit can write nothing between them, and any record from before is in both histories.
Nor does moving the old file away first, as on SMB. The name would be missing in every commit, and a late rename could still remove a later push's file.
Nor can the reader fail with an error that names both files. Q82 says that a kill in a commit on NFS loses nothing, and P57 that a confirmed object stays in place.
So each cure breaks a promise about lost data, whatever it may cost: only a client whose rename does all or nothing would do.
The test here and that one do the very same to the folder, and demand opposite results.

## Test

`an_object_that_is_deleted_while_a_commit_on_a_network_file_system_has_stopped_stays_deleted`, in `crates/transfer/tests/transfers/shared_folders.rs`.
