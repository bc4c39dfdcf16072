# An answer that was held for 36 minutes let a later request start late

Found as: an independent review

## How it showed

A packet with a server's clock is held in the network for 36 to 71 minutes, while its session makes a call every 10 s. For a second after it has come, a request that is held past its deadline starts its handler.

## Cause

A `clock` has 32 bits of microseconds, so one that old seems to be ahead, and is taken for the best (rule D4). The packet passes for new until its session has had 1,024 more (rule K6).

## Fix

A CLOCK names the call of the frame that it precedes, and a caller takes it only while that call is open, or in the latest packet of a session that has had an answer in the past 20 minutes.

## Test

`crates/proto/src/tests/deadlines.rs`: `a_reading_that_is_held_until_it_has_come_round_lets_no_request_start_late`.

    cargo test -p lanebreak-proto --lib come_round

## Cost

A change in wire version 2, of a field that was sent as 0. No packet is longer. A reading that comes out of order, after its call has ended, is not used.

## Review

An independent review saw the test fail without the fix. It found that the fix at first took no reading whose call had ended. If the first answer after each pause came too late for its call, a caller never read the clock again.
After half an hour at 100 parts in a million, a held request started late. That is mended, and has `a_caller_follows_a_drifting_clock_though_every_reading_names_a_call_that_has_ended`.
The test vector already had a `seq` in its CLOCK, and the dissector does not open frames.
