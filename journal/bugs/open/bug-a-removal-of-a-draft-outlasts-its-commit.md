# `rm -r` of a folder's draft can go on in the confirmed folder

Kind: Lost data

Users see: If you run `rm -r` on the hidden draft folder of a copy that is just finishing, the copy can succeed and `rm` can then empty the finished folder.

What to do: Remove drafts with [`lanebreak clean`](../../../docs/checkpoints.md#removing-drafts), which leaves running copies alone.

Proof: A folder can appear whole only by a rename, so it has another name first. A program that opened it by that name keeps its handle through the rename, and Linux can neither show nor revoke that handle.

Other tools: The same happens to a folder that is published with `mv` (tried).

Found as: an independent review, what is left of drafts-5, C9 and journal-1

## Cause

`rm -r` holds the folder open, and an open folder follows a rename.

## Attempts

A removal at any time before the commit's last look, which follows the rename, [now fails the copy](../fixed/bug-a-folder-was-confirmed-while-its-draft-was-removed.md).

The rest has no fix. A folder appears whole only by a rename, and Linux has no folder without a name, as `O_TMPFILE` is for files. So the folder has some other name first, and a program may open it by that.
No lease shows such a reader, and nothing takes its descriptor away.

Moving the files into a new folder just before the rename was tried with the bare system calls. A descriptor from before the move then did no harm, and one from after it still emptied the copy. So that only moves the moment, and it would break the sharing of a draft by twins.

## The better default

`lanebreak clean` removes only drafts whose lock is free, keeps that lock meanwhile, and renames a folder before it removes any of its files. No commit can then move that folder into place.
It is the search that a transfer makes on a full disk, without its limit on names. On a network file system it leaves the drafts of folders, since a free lock proves nothing there.
Its tests are in `lab/cli/tests/operating/cleaning.rs`.

## Test

`a_removal_of_a_draft_that_has_only_begun_leaves_the_confirmed_folder_whole`, in `crates/transfer/src/folders/draft_tests.rs`.
