# A pull confirmed a folder in which a volume was not mounted

Found as: an independent review, last-4

## How it showed

`model/rank1` was a mount with 16 MiB of 40, and its bare mount point had a `.keep`. The server restarted during a pull, and was back before the mount. `cp -r` exited 0 with none of that volume's shards.

## Cause

[The rule for remains](bug-a-pull-confirmed-the-remains-of-its-folder.md) judged only the whole folder, which had gained a file and kept most of its bytes.

## Fix

In `folders/remains.rs`, a folder is also remains if a subfolder is still there but has lost every file that it had, at any depth. A renamed file is not lost. A subfolder that goes altogether is no mount point, so the older rules judge that.

## Test

`a_subfolder_that_has_lost_every_file_is_no_version_unless_they_were_renamed`, in `crates/transfer/tests/folders/changes.rs`. It failed without the fix.

## Cost

A pull [fails, and must be run again](bug-a-pull-fails-if-its-folder-shrinks.md), if all of a subfolder's files are deliberately removed during it, though others take their place.

## Before the first manifest

If the server died while it hashed, the pull knew only the folder's size, and took anything over half of that. Now any smaller size after a restart fails it.
`a_pull_whose_server_died_while_hashing_misses_no_volume_however_small` failed without that.

An independent review showed that too (admin-2), and a mount point with a stub of one of the volume's names. The rules about subfolders and half of the bytes are now gone: any file that is lost, and not renamed, is enough.
That became bearable once [a pull took a folder that has really shrunk](bug-a-pull-fails-if-its-folder-shrinks.md). The test is `a_pull_takes_no_bare_mount_point_though_that_has_the_volumes_names`.
