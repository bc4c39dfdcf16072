# A cancelled push replaced a file later, and `cp` gave no warning

Found as: an independent review, drafts-16 and C60

## How it showed

`cp` got SIGTERM while its server was paused for 1.5 s in the last sync. It printed nothing. The file was replaced when the sync ended, over five seconds later.

## Cause

A withdrawal that nobody answered was reported as `Cancelled`, and the server renamed however long its pusher had been silent.
A withdrawal that came too late was reported so too, unless the commit ended within 200 ms.

## Fix

A request to commit holds for the two seconds of its call. [One second was too short](bug-a-drain-stopped-a-slow-commit.md). After that the server waits for the pusher to ask again, and gives up after five seconds.
A push ends as `Cancelled` only if its server has agreed to withdraw each commit. One that came too late ends as `Unsynced` if its sync is slow, and any other as a call of unknown outcome. `cp` says which.

Three tests in `rivals.rs` shared an assertion that a push whose object was in place ended as `Cancelled`. It now demands `Unsynced`.

## Test

In `crates/transfer/tests/transfers/cancels.rs`:

- `a_push_whose_cancellation_is_never_heard_says_so_and_replaces_nothing_later`

Each was seen to fail without the fix.

## Cost

A push that is cut off for five seconds in its commit compares its draft again.
