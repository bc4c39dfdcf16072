# A pull went on without the puller's own volume

Found as: an independent review, keeper-16

## How it showed

A volume was detached during a pull into it. The pull began again under the bare mount point, and exited 0. The next mount hid the copy (P57).

## Cause

Only [a server's volumes](bug-a-transfer-went-on-without-its-volume-in-a-container.md) were checked.

## Fix

Each draft of a pull is checked by the same rule (`Place::folder_for_a_draft`). The first attempt began with the first draft, and missed a volume that went during the survey. A pull now looks as it begins.

## Test

`no_pull_goes_on_without_the_volume_that_it_was_writing_to`, in `crates/transfer/tests/folders/volumes.rs`, failed without the fix, and the test after it with the first attempt.

## Cost

A few dozen system calls for each draft.
