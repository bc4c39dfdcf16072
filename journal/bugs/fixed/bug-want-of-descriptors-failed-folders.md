# Want of descriptors failed a folder's copy, or was blamed on its source

Found as: an independent review, drafts-12, drafts-14 and field-6

## How it showed

- A server that had no descriptor for 3 s of a survey refused the pull.
- A program with 120 free descriptors could not push 2,000 files from tmpfs.
- A pull with 8 free descriptors ended as `Changed`, though nothing had changed.

## Cause

A survey dropped the kind of every error. It kept up to 128 leases, whatever was left. And an attempt that was short of descriptors counted as one whose ticket was stale.

## Fix

A shortage passes through a survey as it is, and so becomes "busy". A survey keeps a lease only while 96 descriptors are free. `Link::persist` ends with the shortage if that was its last attempt's fault, for files too.

The first fix kept "busy" as the survey's result. The puller then asked for that same survey again, and hung. The review's script and the test both showed that, and such a result is now given only once.

## Test

In `crates/transfer/tests/folders/limits.rs`. Each failed without the fix.

- `a_server_that_is_short_of_descriptors_for_its_survey_has_the_pull_wait`
- `a_push_from_shared_memory_leaves_its_program_descriptors`

`attempts_that_fail_for_want_of_descriptors_end_with_that_error` in `crates/transfer/src/client/link_tests.rs` failed without the fix.

## Cost

A folder in tmpfs whose leases are not kept is hashed more often.
