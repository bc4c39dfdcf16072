# Jitter starved a host that was behind, and its messages waited over 500 ms

Found as: an independent review

## How it showed

Simulated: bursts of thousands of messages at a host with busy cores and jitter at its port. With 1 ms of jitter the rate fell from 2.2 to 0.35 Gbit/s, and 605 calls failed.
With 25 ms, over a thousand failed in one load, and a message waited 671 ms in another. Before [rule B5](bug-a-backlog-of-pages-feeds-itself.md) those three had no error, and no wait of 500 ms.

## Cause

A pressed host learns nothing from delay, but two things still depended on what it had learned. It forgot the ambient delay after 128 intervals, so its cap covered a tenth of the round trip.
And if it had learned too little, every flow seemed queued, and was held to an eighth of the cap. Also, a round of 360 ms left no time for a long round trip.

## Fix

A pressed host keeps its ambient delay, and holds no flow back for delay (rules B2 and B4). Its round is shorter by two round trips (G6).
Letting it repeat startup also cured the first two, but lost more packets on real processes. A fixed round of 300 ms would cost turns on short paths too.

[Some such loads still fail](bug-a-pressed-host-amid-jitter-stalls-or-fails-calls.md).

## Test

Three in `lab/sim/tests/sim/pages.rs`, one for each cause. Without the fix they have 605 errors, 1,397 errors, and stalls of 518 to 550 ms, for 369 to 401.
The load that waited 671 ms is only improved (482 to 720 ms on nine seeds, for 618 to 828), so it is the open bug's test.

    cargo test -p lanebreak-sim --test sim a_pressed_host

## Cost

More turns on a long path. In seven runs each of pages on the kernel's rack, the slowest call (0.6 s) and the drops were as before. The wire is unchanged.

## Review

An independent review ran 280 harsher loads, and traced six. It found none that this fix starves, but [three more causes](bug-a-pressed-host-amid-jitter-stalls-or-fails-calls.md) of stalls and errors on the same paths.
