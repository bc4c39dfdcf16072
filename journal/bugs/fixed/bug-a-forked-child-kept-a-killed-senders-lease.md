# A killed sender's forked worker held up the file's next writer for 46 s

Found as: an independent review, drafts-6 (journal-6)

## How it showed

A Python program forked a worker during `push_file`, and was killed. `echo new > weights` then waited for 46 s.

## Cause

The child shared the open file, and so its lease, but had no thread to give that back.

## Fix

A leased file is `Unshared`, as a locked one is. A child of `fork` replaces its descriptor as it starts.

## Test

`a_child_that_outlives_a_killed_sender_keeps_no_lease` in `crates/transfer/src/disk/lease_tests.rs` failed without the fix.

## Cost

A Rust child can no longer push a `Source::file` that its parent opened.
