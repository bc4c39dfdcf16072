# A sender that only waited for grants stopped giving way to short calls

Found as: looking into one slow run of the main job

## How it showed

One run in 21 of the main job had a flood P99 of 17.8 ms for 1.9, and rule B5 was suspected. In the simulated `steps-few` the receiver is never pressed. After a pause of 0.1 s it is not either, and after one of 0.4 s for 80 ms in all.
But two thirds of the senders' plans found time short, with no fault at all. So their bulk threads sent most shards without giving way. Whether that caused the slow run is not known.

## Cause

A sender plans at the rate at which it has been sending. While its receiver serves others that is nearly nothing, so every message seems too late.

## Fix

A sender's thread stops giving way only once it has also held a scheduled grant for 500 us, and only while it has such grants to serve (rule B5).

## Test

`a_sender_that_only_waits_for_grants_is_not_short_of_time` in `crates/proto/src/tests/long_messages.rs`: `cargo test -p lanebreak-proto only_waits_for_grants`.
`a_bulk_thread_stops_giving_way_only_while_its_message_is_short_of_time` still shows that a sender that is behind does stop.

## Cost

A sender that falls behind gives way until its next plan, as a rule 10 ms. Floods of pages on four real cores fared as before, within the noise. The main job was not measured at full scale.

## Review

An independent review saw the test fail without the fix, and ran floods of pages, `incast` and `starve` on real processes, with and without it in turn. It found nothing.
