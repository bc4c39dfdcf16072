# A push whose cancellation was lost said nothing when it was dropped

Found as: an independent review

## How it showed

A push was cancelled during its server's last sync, while the path was cut. The path healed and the program dropped the push. When the sync ended, the object was replaced (P67).
A push that had [only failed](bug-a-dropped-push-that-had-failed-still-committed.md) would have been withdrawn by that drop.

## Cause

`cancel` forgot the unanswered commit as it began to withdraw it, whether or not the server then heard.

## Fix

The push keeps an unanswered commit, also when it is cancelled. Each `cancel`, and the drop, withdraws it until the server has answered once.
One thread does that for each commit, and tries once more if it was asked again meanwhile.

## Test

In `crates/transfer/tests/transfers/cancels.rs`. The first needs root and `nft`.

    cargo test -p lanebreak-transfer --test transfers -- was_not_heard goes_unanswered

## Cost

Such a drop keeps the endpoint for up to two seconds, unless that is closed. A server that hears none of the tries still commits, as the guide says.

## Review

The first fix took the commit for each withdrawal, and put it back if no answer came. An independent review found two cases that this left, and wrote the fix above.

- The push's own thread forgot the commit as it was cancelled, and could do so before `cancel` had taken it. On one core the first test failed in 16 runs of 24. It now passes 60 of 60, 20 of them beside a busy loop.
- A drop within the second of an unanswered withdrawal found no commit, and told the server nothing. The second test failed for that.

In 60 rounds, a push was cancelled a thousand times in its commit and at once resumed, or followed by another. None of those was withdrawn, since each has a new ticket, and no drop waited.

A second review cancelled a push without pause from three threads while its server answered no withdrawal. There was never more than one thread, which ended within two seconds of the last `cancel`, or at once at a close. A later drop was still told.
