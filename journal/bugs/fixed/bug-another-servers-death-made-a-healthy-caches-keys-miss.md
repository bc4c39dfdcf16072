# Another server's death or departure made a healthy cache's keys miss

Found as: an independent review, cache-2 and names-10

## How it showed

When a dead member left, a server with two million values answered no lookup for one or two seconds. And when a server died between a new client's two questions about the epoch, every server's keys failed for a second.

## Cause

Entering an epoch went through every key with the store locked. The epoch was fetched from one server, whose error was given to all, and kept for a lease.

## Fix

A value is stamped with its ticket's number, and judged when it is asked for, against the members that have joined since. Nothing is scanned: a value that is not believed is never used again, and so is evicted.
Each server's first answer has all that it knows, and one that fails is only left out of the round.

Judging against each past view would have cost a hash for each seat of each. Each rival is kept only in its latest cut, so a lookup costs one hash for each server that has ever been a rival, and none for a value that is newer than the last change.

## Test

`a_server_does_not_go_through_its_keys_when_the_members_change` and `a_server_that_fails_after_its_first_answer_fails_no_others_keys` in `crates/cache/tests/histories.rs`. Both failed on the epochs.

## Cost

Eight bytes for each value. Values that have moved away count in `stats()` until they are evicted. A value that outlives 64 departures is forgotten.
