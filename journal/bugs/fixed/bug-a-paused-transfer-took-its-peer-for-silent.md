# A transfer whose own host was paused said that its peer had fallen silent

Found as: a test that failed by chance

## How it showed

Four copies of `a_transfer_waits_out_load_and_ends_when_nothing_gets_through` ran on three cores, and once unrelated cases of all four ended as `Silent`.
Load alone did not bring that back in 12 runs, four at a time. Stopping all four for 2 s, three times, did: each had several cases end so. That the machine
paused on the first occasion is an inference.

## Cause

One ping that ran out of time was proof of silence, even if this host had not run meanwhile. On crowded cores a ping is under way for much of the time.

## Fix

A ping is looked at every 100 ms, and a gap between looks counts as 200 ms at most (`transfer/src/client/ping.rs`). If it fails with less than half of its time counted, it is
sent again. What was counted carries over, so a host that is always late still comes to an end.

## Test

`a_ping_that_ran_out_while_we_were_paused_is_sent_again_until_we_have_watched_for_long_enough` in `crates/transfer/src/client/ping_tests.rs`:
`cargo test -p lanebreak-transfer --lib ping`.

## Cost

A host that is paused for over 0.8 s of a ping notices a dead peer 1.6 s later. A transfer wakes ten times a second while a ping goes unanswered.

## Review

An independent review found that the test still failed, for [another cause](bug-one-lost-ping-ended-a-transfer.md). That fix keeps this rule, but pings now go out every 100 ms in any case.
