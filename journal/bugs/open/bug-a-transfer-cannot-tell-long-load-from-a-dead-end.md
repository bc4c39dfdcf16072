# A transfer cannot tell a long load from a dead end

Found as: an independent review

Kind: Late ends and late starts

Users see: A transfer that makes no progress should fail after 30 s. It waits ten minutes if its path loses most of its packets while other traffic passes, and an hour if its peer's disk hangs in a sync or its peer refuses everybody. A transfer that only load holds up for that long also fails, as `Stalled`.

## How it showed

It was shown on the policy alone, with a virtual clock. A transfer that gets no piece through a queue which others overflow ends as `Stalled` after ten minutes, though load should be no error (P64).
One whose path loses most of its chunks beside other traffic, whose peer's sync hangs, or whose peer refuses everybody, waits for ten minutes or an hour, and not for about 30 s (P65). [The guide](../../../docs/transfers.md) has each limit.

## Cause

Both ends count the same for an overflowing queue as for a path that loses most packets. A sync that is slow says as little as one that hangs.

## What was tried

A limit of 30 s for all was built, and [made load an error](../fixed/bug-transfer-never-ended.md). [Tallies at both ends](../fixed/bug-a-broken-path-is-taken-for-a-crowd.md) then told most broken paths from crowds.
No fix is possible for the rest. Where load lets nothing through for over 30 s, P64 says to wait and P65 to fail, so any limit breaks one of them, and so does having none.

## Test

An expected failure in `crates/transfer/src/client/waiting_tests.rs`: `a_crowd_that_overflows_a_queue_is_waited_out_however_long_it_lasts`. Another is `a_sync_that_hangs_is_given_up_within_a_minute`.

    cargo test -p lanebreak-transfer --lib waiting
