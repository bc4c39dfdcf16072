# One commit protocol on every file system

## The problem

The first release had two ways to commit, chosen by the file system's type, and three open bugs that lose data. All of it had run only on FUSE.
On real NFS under QEMU an earlier prototype found a fourth, in ordinary use: [the name vanished in every replacement](../bugs/fixed/bug-a-replaced-name-vanished-on-nfs.md).

## The design

`crates/transfer/src/{drafts,turn,recovery}.rs`. An object's drafts are in `.lanebreak-draft-HASH/ID/ID`, with a new ID for each attempt. A commit:

1. links the old file to `ID.old`, or copies it where links are forbidden;
2. renames its folder `ID` to `turn`, which the file system refuses while `turn` is not empty;
3. looks at the object, makes the empty file `ID.intent`, and lists the hidden folder;
4. checks that it still has the turn, that the path still leads here, and the object once more;
5. links its draft to `ID.new`, and removes the `.new` names that it has listed;
6. renames `turn/ID` into place, which also frees the turn;
7. looks up the path. If that still leads here, it removes the `.old` names. If not, it leaves `lanebreak-replaced-ID` and fails;
8. removes its intent, and the `.new` names if no intent is left.

| Invariant | Why it holds |
|---|---|
| A draft has one writer | No ID is used twice. A file passes to a new attempt only where the kernel that grants the lock sees all writers |
| Nobody commits between another's look and its rename | Only a file in `turn` is renamed into place, and one that is taken out never returns |
| The old file is freed only after the new one is seen at the path | Steps 1 and 7 |
| While anybody may still rename, the latest file has a second name | Steps 3, 5 and 8 |

### Why the intent and the spare

The turn alone makes it safe to remove a paused holder's turn only if a rename that fails does nothing. On NFS that is false. If any program on the holder's host has the target open,
the client first renames the target to `.nfsXXXX`, and deletes that on close, even if the real rename then fails. So a holder that wakes up can delete its rival's confirmed file.
No fence can stop that request, since it uses only the handle of the object's folder. It can only be made harmless: the file has another name, and whoever finds the first one empty links it back.
Until then the fence takes the spare for the object, so an earlier push does not see an empty name.

An intent is removed by its owner, or by a later commit if its owner used a local file system, where a rename is all or nothing. Any other stays for good if its owner dies, and keeps one spare.

### Who frees a turn

Since removal is safe, who may do it is a question of progress alone. A host frees a turn at once if its lock is free and the ID has this boot and mount, or this host's name and another boot, or was made on this local disk.
It never frees another host's, since a host that is only slow would then never finish. It fails after 5 s of one holder, and names the folder.

## What was tried

| Option | Result |
|---|---|
| Only close the old file before the rename | In an earlier prototype: no gap in 20 replacements, but a reader on that host brings the deletion back |
| Name drafts by their content | In that prototype a late writer's correct half page zeroed the other half on NFS |
| The turn without intents | A woken holder deletes its rival's file. The model finds it (`NoSpare`, `NoIntent`), and so does the scene of pauses on NFS |
| While the name is empty, fence by all kept versions combined, and commit without an old file | The model lost an archived file in 30 steps: the file came back between the look and the rename |
| The *old* file stands in for the object, with a spare only beside another's intent (commit 7330d8cf) | The model found, in 28 steps, that the old file of a commit that has renamed and not yet cleaned up can be put back over its successor. Letting the *new* file stand in needs no such order, and removed a last look and an error |
| A commit that fails removes its `.old` at once | Its spare could later take the place of an archived file, in 36 steps. The two names now go together |
| Keep the old file open where it cannot be linked, and copy it only if the folder has moved | Not built. `protected_hardlinks` applies on NFS too, where an open target is the very bug |
| `RENAME_EXCHANGE` where it cannot be linked | Not built. NFS lacks it, and a crash leaves the old file where a draft is expected |
| Resume in place wherever the boot ID and mount agree | Two clones of one machine agree in both. `hosts_of_a_shared_folder_that_have_one_boot_id_commit_no_mix` forbids it |

A second look at an empty name, after the spares, was thought necessary in the turn. The model finds no fault without it, so it is kept only to spare a new push a needless failure.
One wrong guess was found by a test and not by the model: a rename between two names of one file succeeds and does nothing. After a spare had been put in place, the turn stayed taken.

## Evidence

`turn_model_tests.rs` has three hosts. Each may stop anywhere, anybody may remove the turn, the folder may be renamed, and any rename may first remove its target.
It starts with an object and with none. It finds no fault in 7,704,991 states, and finds one for each rule that is left out. It leaves out the contents of drafts, stale caches, file systems without links, and a user who removes the object.
`scripts/test-file-systems` tries the code itself on five file systems, with stale caches.

## What it costs

A draft of one byte and its commit, by `Store::draft`, as the mean of 100. Three runs of each version in turn, in a development build on ten cores, with a disk that others used:

| Milliseconds | New file, before | Now | Replacement, before | Now |
|---|---|---|---|---|
| ext4 | 1.0 to 1.1 | 1.5 to 2.6 | 1.0 to 1.2 | 1.5 to 3.0 |
| tmpfs | 0.32 to 0.37 | 0.77 to 0.83 | 0.33 to 0.49 | 0.74 to 0.86 |
| Overlay | 1.2 to 1.7 | 3.1 to 4.1 | 1.5 to 2.6 | 3.1 to 4.8 |

On a network file system each look is a round trip. That was not measured outside the emulator. The crate's source grew by about 370 lines: the gate, the clues and Landlock went, and the spare, the rights and the leases came.

- [A resume copies its draft](../bugs/open/bug-a-resume-in-a-shared-folder-copies-its-draft.md) on btrfs, ZFS and overlays too. One question about the file system is left, in `locality.rs`: whether the file is on ext4 or XFS, or has seals. A yes saves work, and any doubt is a no.
  At first any block device was a yes, which [a review](../runs/an-independent-review-of-commits-and-leases.md) showed to deliver a mix.
- A folder that is renamed in the instant of a commit gets the new file as well as the old, and one that is renamed just after it fails the transfer too.
- Without hard links each replacement copies the old file, and a file is put back by a rename, which could replace one that arrives in that instant.
- A push whose rename was begun can appear after its server has died, when another transfer puts its spare in place.
- A file that a user deletes comes back if a dead commit still has the turn.

## Drafts of the first release

They are not resumed. One named `.lanebreak-draft-HASH` is removed by the next transfer to its object. Those with a suffix are ignored, and are safe to delete.
A server of the first release cannot commit beside the hidden folder: it reports that this is in its way. Served files are plain files, as before.
