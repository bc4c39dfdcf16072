# Hanging lookups fail calls to good names

Found as: runtime-8

## How it showed

Behind 600 lookups that hung, a name that resolves at once ended "not executed". Behind 600 hanging `resolve`s, a call with a timeout of 100 ms ended after 1.95 s, and "unknown".

## Cause

All lookups and the watcher of their deadlines shared one FIFO pool of 512 workers, and each `resolve` had a lookup of its own.

## Fix

The watcher has its own thread. A name has one lookup, which calls and `resolve` share, and 4,096 may run at once. Beyond that the newest goes first, and those that nobody waits for are dropped.

## Test

`crates/lanebreak/tests/names.rs`: `a_good_name_does_not_wait_behind_lookups_that_hang`, `a_call_by_name_keeps_its_timeout_behind_resolves_that_hang` and `all_who_wait_for_one_name_share_one_lookup`.

    cargo test -p lanebreak --test names

## Cost

Up to 4,096 threads while lookups hang, where there were 512. The system's resolver cannot be interrupted, so while that many different names hang at once, a new one still waits for the first of them to end.

## Review

An independent review read the watcher and the queue for lost waiters, and found none. It added a test of the bound on names (`names/known_tests.rs`), and one of [what is left](../open/bug-a-new-name-waits-while-4096-lookups-hang.md).
