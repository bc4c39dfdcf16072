# Grants overflow the port

Found as: pages-3

Kind: Waits of over 500 ms, and queues

Users see: If a switch port's buffer is smaller than the path's bandwidth-delay product, a flood of messages of some tens of KB can overflow it: by up to about 400 packets on idle cores, and about 2,000 on busy ones. The packets are sent again.

## How it showed

Pages of 20 KB on the kernel's rack lost 4,000 to 16,000 packets a run in a port of 500 KB, where an earlier version lost 0 to 13.
The drops cut an urgent message's window, and it missed its deadline.

## Cause

The cap includes up to 8 ms that a chunk waits in either host, and doubles while time is short. Hosts that were late catch up together,
and all of that credit lands in one port. While time is short the queue that is aimed at is also a whole round trip, which may be more than the port holds.

## What was tried

The cap now has a ceiling, which marks and bursts of loss lower, and a port that has overflowed is not aimed at with a deeper queue (rule B4).
On four cores of a busy machine, pages at 1.5 Gbit/s on the kernel's rack lose 650 to 2,000 packets, for 24,000 to 26,000 without the ceiling. Steady pushes of
128 KB lose 0 to 64, for 9,000 to 31,000. Simulated, on a path that holds more than the port, it is 500 to 850 for 17,000.

That is not yet the 400 that the test asks for. The ceiling acts only after the first sign, and never goes under what the network itself holds.

## Test

`lab/sim/tests/sim/pages.rs`: `a_late_host_fails_no_page_and_loses_under_a_fiftieth_of_what_it_grants` passes, and
`grants_do_not_overflow_a_port_that_is_smaller_than_the_path` is an expected failure. It takes four seeds, since one can pass by chance: they drop about 100 to 525 packets.
A trace shows that most of those are lost once, when startup doubles the pace for a round trip on a path that holds more than the port.

    cargo test -p lanebreak-sim --test sim pages

## Cost

Hosts that are often late may leave a link with a small port idle for part of the time. Not measured on quiet cores.
Time now counts as short sooner, so on a long path the first overflow can be worse: with a round trip of 10 ms, one simulated load drops 5,265 packets for 302.

## Review

An independent review ran the pages at 3 Gbit/s on the kernel's rack and ten quiet cores. Four runs lost 6,657 to 11,402 packets, which is no better than the 6,042 of one run at 416700f.
On the process rack the ceiling does help: 412 to 2,483, for 21,410 and 31,399 without it, and about as many calls failed either way. One run of `lab incast`, scaled to 31%, lost none.

## At full scale

On 32 idle cores, `lanebreak lab incast` then dropped no packet in seven runs, where 416700f dropped 5,124 to 11,296.

## A second attempt

Many drops were of our own making: a bulk thread that gave way was absent for milliseconds, and the cap grew to cover that. [A pressed host](../fixed/bug-a-backlog-of-pages-feeds-itself.md) no longer gives way,
and a burst of losses now lowers the ceiling from the credit that was out, and not from the cap. On eight busy cores the pages lose 0 to 201 packets on the process rack. On the kernel's they lose 1,631 to 2,020,
for 3,461 to 5,099, where TCP loses 16,879. That is not yet 400. There the interface reports 10 Gbit/s for a port of 3, so the first windows overflow it before anything has been measured.
Counting any four lost chunks as an overflow, with or without a queue, still lost 1,685 to 2,148, and failed a call.

## The short calls of `incast`

Since the first fixes, `lab incast` missed Fast in 3 of 12 runs, for none at 416700f. In simulation the flood P99 of eight seeds is the same before and after. A real trace showed one new cause:
a wave that ran into the next counted as passed by newcomers, so time was short and the queue deeper. Equal messages now pass nothing (rule A1, and the test `time_is_short_sooner_only_for_a_message_that_newcomers_pass`).
With overlapping waves and no priorities the simulated P99 is 1,151 us for 1,339, and with priorities no better. Whether that was the cause of the three misses has not been measured.

## A third attempt

A trace on the kernel's rack showed that the first windows lose only an eighth of the packets. The rest is a sawtooth: the ceiling grows back over the port's size within about 50 ms, and each overflow loses up to 200.
Not growing it while chunks meet a queue lost 154 to 3,348 packets in 17 runs, with a median of about 1,000 for 1,900. Growing eight times slower near the last overflow lost 283 to 3,678 in ten.
Neither reached 400, and on a loaded machine each collapsed in a round in which the present rule failed one call, which may have been chance. So neither was kept.
Pages of 17 KB for only 40% of the link lost 670 packets in one run and 14,053 in another, with no failed call.

An independent review also read the changes to `sixty_receivers_behind_one_slow_uplink_all_keep_moving_and_refuse_nothing` and `a_message_with_little_laxity_is_urgent_with_all_that_are_due_before_it`. Both are as strict as they were.

## The pages at full scale

At 8abcd68a, on 32 idle cores, the review's load of pages (20 KB each, for 80% of 3 Gbit/s, with a port of 500 KB) ran with three seeds in each of four forms: plain hosts; 40% of the link and no long messages; tuned hosts; and the kernel's rack.
No call failed. The kernel's rack dropped 413, 278 and 429 packets, against the aim of 400. TCP was not run beside it.
On the final code three new seeds again failed no call in any form. The kernel's rack dropped 289, 43 and 300, which meets the aim. `tcp-dscp` ran on one of those seeds, failed none, and dropped 16,686 there.

## A fourth attempt

In a simulated trace the test's first losses are found only as startup ends, so ending it on loss changes nothing: 274 drops in the mean of four seeds, and 525 at most.
Cutting for any three packets lost in a row, and then growing by 1% a round trip, dropped 425 and 1,089.

## A fifth attempt

On seeds 1 to 8 the test's load drops 87 to 607 packets. Pacing startup at 1.25 times the rate once the delay is over the target dropped 81 to 1,103.
Letting startup raise the cap by at most 64 KB over its steady value dropped 8 to 117 and failed no call, which meets the aim in simulation. It probably slows startup on long, fast paths.
**It is not in the code**, since time ran out before any other test or the scoreboard had judged it.
