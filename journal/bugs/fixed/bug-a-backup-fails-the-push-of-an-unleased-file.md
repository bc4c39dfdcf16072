# A backup by hard links failed the push of another user's file

Found as: an independent review, what remained of ops-20

## How it showed

A push failed as `Changed` if `cp -al` or `chmod` touched its file, and that was another user's or on a network file system.

## Cause

A new link moves the file's time of change. Without a lease, that cannot be told from a write whose writer has set the other time back.

## Fix

Such a file is read twice anyway. So a moved time of change alone no longer fails a read. The push must instead get through one whole second reading in which that time stands still, and tries eight times.
Then the draft is what the file held throughout that reading, whatever moved the time.

## Test

`a_backup_by_hard_links_fails_no_push_of_another_users_file`, in `crates/transfer/tests/folders/writers.rs`, failed without the fix.

## Cost

A further reading for each one that is touched. If a rewrite keeps the length and the time to the nanosecond, and every byte that has been sent, the push delivers the new version whole, where it failed.
