# A pull that had found an empty object emptied a newer copy

Found as: second-5

## How it showed

It waited for the draft while another pull saved a newer version. Both succeeded, and the file had 0 bytes.

## Cause

Only a piece shows that a version has been replaced, and an empty object has none. Likewise a push did not notice that its empty file had been written to.

## Fix

A pull of an empty object shows its ticket once it holds the draft. A push of an empty file looks at the file before its commit.

## Test

In `crates/transfer/tests/transfers/folders.rs`, by `cargo test -p lanebreak-transfer --test transfers folders::`:

- `a_pull_that_found_an_empty_object_and_waited_for_its_draft_brings_the_newer_one`
- `a_file_that_was_empty_and_has_been_written_to_is_not_delivered`

## Cost

A round trip more to pull an empty object.

## Review

An independent review read the fix, ran the first reproduction again, and saw the test of the pull fail without it. It found no hole.
