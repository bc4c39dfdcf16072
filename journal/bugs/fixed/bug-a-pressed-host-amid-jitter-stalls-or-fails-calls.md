# A burst at a busy host amid heavy jitter can stall for over 500 ms, or fail calls

Found as: an independent review

Kind: Calls that fail though their load fits

Users see: Thousands of long messages at once, at a host with busy cores and 10 ms of jitter or more, can wait over 500 ms or fail.

## How it showed

Simulated: up to 9,000 messages of 17 to 64 KB begin within 0.1 s, at a host whose one or two cores other threads want. The link needs up to 0.9 s for them.
Some loads add up to 25 ms of jitter, up to 5% of loss, or a pause. Not all of them need fit, and none was run beside TCP.

| Of 400 random loads to which no fix was fitted | Before rule B5 | With it | Now |
|---|---|---|---|
| With errors | 10 | 13 | 11 |
| With a stall of 500 ms | 10 | 12 | 10 |

They are not the same loads. One had a stall of 513 ms, for 489 before B5. The test's has 482 to 720 ms on nine seeds. Nearly all of those that were looked at have 10 ms of jitter or more.

## Cause

Traces show a round trip of about 50 ms, which is as long as the time between turns. Three causes followed from that, and are mended:

- Every late turn was repeated after 47 ms, before its answer could have come. Turns then took half of what the link carried, and their messages passed for absent. A repeat now waits for the flow's round trip (rule G6).
- Over 128 turns were under way at once, so that a living flow seemed to ignore them, and its lost ones were not repeated. It must now also have been silent.
- After a few losses the windows grew by a chunk in 50 ms, and held the rate at a quarter of the link until the deadline. While time is short, slow start now resumes 94 ms after a cut (B1).

| Of 160 new and harsher loads, two fifths of them with 25 ms of jitter | Before | With the first two, and the scout (B6) | With all |
|---|---|---|---|
| With errors | 27 | 24 | 19 |
| Failed calls | 35,429 | 24,360 | 17,326 |
| With a stall of 500 ms | 23 | 15 | 14 |
| Mean drops | 2,206 | 2,470 | 2,912 |

That was measured with the first version of the scout. Nearly all that are left have 25 ms of jitter. Startup takes 0.6 s on such a path, and then overflows the port or the socket, which loses turns too. Most of those with errors also have random loss or a port of 100 KB.
In the worst, the caller's requests left at only about 150 a second, and the bulk lane was idle.

## What was tried

[Three causes are mended](bug-jitter-starved-a-pressed-host.md). Shortening the round by four round trips, and not two, was no better. Plans as frequent as before helped in simulation, but failed calls in four real runs of four, on a busy machine.

Spacing all turns by the round trip, and not only repeats, was no better.

## The fix

With [the simpler turns](../../decisions/long-paths-and-late-hosts.md), every unanswered turn is repeated ahead of the line, and loss shortens the round.
What is left is a host with too few cores for its load, which is [another bug](bug-a-backlog-of-pages-feeds-itself.md).

## Test

`thousands_of_messages_at_once_keep_moving_at_a_busy_host_amid_jitter` in `lab/sim/tests/sim/pages.rs` passes on its ten seeds.
`thousands_of_messages_at_one_instant_keep_moving_at_a_busy_host_amid_jitter` passes, and fails without those changes.

    cargo test -p lanebreak-sim --test sim thousands_of_messages_at_once

## Cost

The drops in the table. The simulated `chaos` has 734 errors for 732.

## Review

An independent review ran new simulated loads with and without those changes and the scout. Of 100 at a pressed host, 8 had errors for 14, and 7 a stall either way. Drops rose by 15%, in as many loads as before.
Of 300 that ask for 60 to 92% of a link, many with jitter, distance or a small port, 59 had errors for 73, and drops rose by 13%. Most of the gain and of the drops comes from resuming slow start.
