# A pull confirmed the remains of a folder whose removal went on

Found as: an independent review of 0e476101, suspects-1

## How it showed

An archiver moved six files away, two seconds apart. A pull began after the first had gone, and succeeded with five. bcfcbf23 had failed that pull.
The same review read that a save which ends by deleting older shards would be confirmed with the shards of both.

## Cause

The source vouched for any pinned version that had only lost entries, though the version might itself be a state between two removals.

## Fix

The source reads the times of a version's entries as it pins them (`folders/dates.rs`). The version outlasts no removal if its last change was one, or if a file goes while one that is over a second newer stays. See [the rule for one whole version](../../decisions/one-whole-version.md).
A pull that has chosen a version and cannot deliver it now always fails as `Changed`. It failed as `NotFound` if the folder had gone.

## Test

`what_a_removal_has_left_is_not_delivered_if_the_removal_goes_on` and `a_mix_of_two_saves_is_not_delivered_if_the_older_one_is_then_deleted`, in `crates/transfer/tests/folders/pins.rs`, and the model in `version_model_tests.rs`.

## Cost

A pull fails as `Changed` where it used to succeed in two cases that look just like these: a folder that was once pruned is removed, or an older file is pruned during the pull.
Pinning takes one more `statx` for each entry.
