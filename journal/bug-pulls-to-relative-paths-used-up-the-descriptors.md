# Pulls to relative paths used up the file descriptors

Found as: an independent review

Status: mended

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
