# A backup by hard links fails the push of another user's file

Found as: an independent review, what remains of ops-20

Kind: Restarts, failover and the rest

Users see: A single file's push fails as `Changed` if `cp -al` or `chmod` touches the file meanwhile, and it is another user's or on a network file system.

## How it showed

A test links to such a file after it has been opened for a push.

## Cause

A new link moves the file's time of change. Without a lease, that cannot be told from a write whose writer has set the other time back.

## What was tried

[Leased files and folders are mended](../fixed/bug-a-backup-by-hard-links-failed-a-pull.md). A folder has hashes from before the change to compare with, and a single file has none.

## Test

An expected failure in `crates/transfer/tests/folders/writers.rs`: `a_backup_by_hard_links_fails_no_push_of_another_users_file`.
