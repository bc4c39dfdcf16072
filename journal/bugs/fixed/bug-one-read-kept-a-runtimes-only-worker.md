# When a partition healed, one read kept a runtime's only worker for 250 ms

Found as: an independent review, stress-1

## How it showed

A host of one core, whose sends cost 0.2 ms, got a backlog when a third of its peers came back. Steps ended after up to 2.25 s, while a sleeping thread was on time.

## Cause

A backlog of quick requests is read in a round of up to 32 reads. Each makes a pass and up to 32 sends. The round was bounded by count, and the clock was read only after it.

## Fix

A round begins no further read after 2 ms. That covers every caller of `Partition::read`, among them a thread that only came to call.

Of the other loops on an application's thread, the one that helps with shared sends had no bound while others shared more. It now takes only those that were there.
A pass still makes all of its 32 sends, which took up to 20 ms on that host: packets that have been sealed cannot be left to another thread where there is only one core.

## Test

    cargo test -p lanebreak --lib a_reader_whose_time_is_up

## Cost

A host that is far behind answers in smaller rounds, so it makes more sends for the same backlog.
