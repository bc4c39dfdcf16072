# Pulls to relative paths used up the file descriptors

Found as: an independent review

## How it showed

Of 200 pulls to relative paths, with 150 descriptors free, the later ones failed with "Too many open files". The others then wait for a descriptor to spare, while they hold them all.

## Cause

Each pull opened the working directory, and kept it until it was dropped.

## Fix

Pulls share one descriptor for it. A pull that finds none goes by the directory's path.

## Test

`more_pulls_to_relative_paths_than_there_are_file_descriptors_all_finish` in `crates/transfer/tests/transfers/load.rs`.

    cargo test -p lanebreak-transfer --test transfers relative_paths

## Cost

None known.

## Review

An independent review saw the test fail without the fix, and found that the fix took two mounts of one folder for one working directory. A pull to `../a` from the second then wrote beside the first, and succeeded.
The mount is now compared too, where the kernel tells it (from Linux 5.8). The test is `pulls_from_two_mounts_of_one_working_directory_each_go_where_their_paths_lead` in `folders.rs`.
