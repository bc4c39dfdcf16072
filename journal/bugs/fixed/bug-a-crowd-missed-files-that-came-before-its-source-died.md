# Hosts that pulled together missed files that were added before their source died

Found as: by reading, what remained of field-1

## How it showed

A file was added during a pull, and then the source died. The pull took the rest from a peer, and succeeded without that file.

## Cause

Only the last look at the source showed a new file, and a crowd may finish without its source (Q101).

## Fix

While several hosts pull, the source looks at the folder's names, lengths and times up to five times a second (`folders/offered.rs`), and its answer to each join says whether they have changed.
A puller that has been told so, or that its version is unknown there, commits only after a last look.

A change in [the source's last moment, or after it](../open/bug-a-folder-that-rests-half-saved-is-copied.md), cannot be told to anybody.

## Test

`a_puller_in_a_crowd_does_not_finish_without_files_that_came_before_its_source_died`, in `crates/transfer/tests/folders/peers.rs`, failed without the fix.

## Cost

Up to a fifth of a core at the source, for each folder that a crowd pulls.
