# A running pull took what was left by a removal that stopped for over ten seconds

Found as: the cost of [taking a folder that has shrunk](bug-a-pull-fails-if-its-folder-shrinks.md)

## How it showed

An `rm -r` of a folder that was being pulled stopped half way, for over ten seconds and one more for each GiB that had gone. The pull succeeded with the files that were left.
An independent review found that rsync and rclone fail in that case.

## Cause

Q96 promised that a pull takes the new version of a folder that changes. A folder that has lost a file for good looks like one whose removal has paused, so the pull waited and then guessed.

## Wrong guesses

This entry once proved that no fix was possible: if one file is removed for good the pull must succeed without it, and until it has, a paused removal looks the same.
The proof assumed that the pull needs the folder's present state. It does not, since an open file outlasts its name.

## Fix

[A pull pins its version](../../decisions/a-pull-pins-its-version.md), and delivers that whole. Where it cannot, it fails as `Changed`. Q96 now says so, and the wait has gone.
A pull that begins after the first removal still takes what it finds, [as it does any folder at rest](../open/bug-a-folder-that-rests-half-saved-is-copied.md).

## Test

`a_pull_delivers_its_whole_version_though_the_folder_is_being_removed` and its neighbours, in `crates/transfer/tests/folders/pins.rs`.

## Cost

The source keeps a descriptor for each file, and a removed file's space until five seconds after its last pull.
A pull that is not pinned [fails if its folder loses a file](../open/bug-a-pull-fails-if-its-folder-shrinks-in-a-restart.md), even for good.
