# The checks for a missing volume missed two cases, and refused a sound one

Found as: an independent review, trees-3, trees-4 and trees-8

## How it showed

A push was confirmed on the bare disk if the served folder lay deeper within its volume. A pull took an older save that lay under the mount point with the same names. And a larger folder with one other name failed its pull after a restart.

## Cause

Mounts were counted only from the folder above the served one, and a pull compared them only if a file had gone. Any lost file after a restart failed it.

## Fix

Mounts are counted from `/`, for pushes and pulls alike. A pull takes no new version on fewer of them. After a restart it refuses a folder that has lost files only if that is also smaller.

## Test

In `crates/transfer/tests/folders/volumes.rs`: `no_push_goes_on_in_a_served_folder_that_was_within_a_volume`, `a_pull_takes_no_bare_mount_point_though_that_has_the_volumes_names` and `a_larger_folder_with_other_names_is_taken_after_a_restart`. Each failed without the fix.

## Cost

A push fails, and must be run again, if its server moves to a host that has fewer mounts on the way to its folder.
