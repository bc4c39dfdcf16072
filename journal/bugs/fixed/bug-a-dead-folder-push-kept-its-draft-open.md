# A dead folder push kept a server's volume busy

Found as: an independent review, drafts-15 and design-4

## How it showed

90 s after `cp -r` was killed, its server still had three descriptors of that push, and `umount` failed.

## Cause

Only a new push swept the dead ones. [Files had a sweeper](bug-idle-server-kept-a-dead-draft.md).

## Fix

Both tables of pushes use `sweeper.rs`.

## Test

In `crates/transfer/src/folders/intake_tests.rs`:

- `an_idle_server_lets_go_of_a_dead_push_after_half_a_minute`

Each was seen to fail without the fix.

## Cost

A thread, while any push is remembered.
