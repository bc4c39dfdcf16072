# A link was misjudged for want of a file descriptor

Found as: an independent review

## How it showed

By reading, and then in a test with one descriptor left. A served link to a folder passed for one that a push may replace. A link to a file, as the destination of a pull, was refused as "not a regular file".

## Cause

Following the link takes a descriptor, and any failure to follow it was taken for a no.

## Fix

A shortage is passed on, and so is waited out as any other is.

## Test

`a_link_is_not_misjudged_for_want_of_a_descriptor_to_follow_it_with` in `crates/transfer/src/disk/file_draft_tests.rs`.

    cargo test -p lanebreak-transfer --lib misjudged

## Cost

None.

## Review

An independent review tried served links to a FIFO, to a folder that may not be read, to nothing, to themselves and out of the served folder. None hung, and only the second was taken for a folder.
