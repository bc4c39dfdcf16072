# A backlog of small long messages feeds itself, until thousands fail

Found as: pages-1

Kind: Calls that fail though their load fits

Users see: A receiver whose cores cannot carry a flood of small long messages can fail thousands of them, where TCP only slows.

## How it showed

Simulated, one core, pages of 20 KB at 60% of the link: after one pause of 0.2 s the receiver never caught up, and 2,464 to 3,311
pages failed. In the lab, at 80%, up to 27,485 did, where TCP failed none.

## Cause

Hosts pay by the send, and the lane made more sends for each page just when it was behind. Each fairness chunk, and its grant, was
a send of its own. And grants shrank with the estimated rate, so that a page took several.

## What was tried

The work for a message grows less with the backlog (rules G3, G6 and G7):

- Turns of one flow share a send each way. So do the grants for its small messages, and their DONEs.
- A message with at most two quanta left is granted whole.
- Once a backlog has stood for 300 ms, turns are spread over 200 ms. A message that has waited 250 ms speeds them up again, and a late
  turn that is lost is repeated first.

Simulated, with one core and 80% of the link, none of 53,000 calls fails, for 17,436. On real processes, with four cores of a busy machine
for all hosts, pages at 1.5 Gbit/s on the kernel's rack failed 16,363 calls in one run before, and none in most runs since. But a run in which the machine was
at its busiest still failed thousands, and the process rack often fails a long call. At 3 Gbit/s those cores are too few for Lanebreak, though not for TCP.
See also [the collapse of a busy receiver](../open/bug-steady-pushes-collapse-a-busy-receiver.md), and the review below.
Larger grants at a low measured rate were tried too, and made sixty receivers behind one uplink fail calls.

[A later trace](../../decisions/long-paths-and-late-hosts.md#too-few-cores-not-mended) shows that it needs backpressure at the caller.

## Test

Simulated, and passing, in `lab/sim/tests/sim/pages.rs`: `cargo test -p lanebreak-sim --test sim a_backlog_of_pages`

Real, in `lab/cli/tests/lab/processes.rs`: `cargo test -p lanebreak-lab --test lab a_flood_of_pages`

## Cost

Behind a lasting backlog of hundreds of messages or more, one gets a packet every 250 ms or so, and not every 50, which is [an open bug](../open/bug-turns-are-rare-behind-a-lasting-backlog.md). In the simulated `starve` on
plain hosts the longest stall is 145 ms for 94, and for those pages on four cores 129 for 51. A send of grants may exceed the cap by two quanta. The wire is unchanged.

The fixes of the bulk lane together moved the table of simulated scenarios. Worse by over 3%: `backlog` (short P99 3,757 us for 3,592, and 3,668 drops
for 3,167), `incast-loss` (405 us for 389), `machines-incast-pull` (839 us for 807), `steps-path-cut` (step P99 1,903 us for 1,780, and a stall
of 377 ms for 96, which was 379 at 416700f), `steps-path-loss` (2,682 us for 2,550), `uplink-path-loss` (a stall of 141 ms for 95), and the fullest port of five `steps` scenarios, by up to 55 KB. `chaos` has 727 errors for 720.

## Review

An independent review reopened this. It ran 53,652 calls, with pages for 80% of 3 Gbit/s, on real processes and ten quiet cores, of which the receiver had two. Failed calls in each run:

| | 416700f | Now | `tcp-dscp` (its slowest call) |
|---|---|---|---|
| Plain hosts | 23,345; 25,083 | 12,309; 13,040; 22,926; 0; 14,799; 24,827 | 0; 0 (1.3 s) |
| Tuned hosts | 15,007 | 0; 0; 0 | 0 (1.3 s) |
| The kernel's rack | 24,330 | 0; 0; **19,988**; 0 | 0; 0 (0.7 and 0.9 s) |
| 40% of the link, and no long messages | not run | 0; 0; 0 | 0 (45 ms) |

Only the last two rows fit by the rule of 1.2 s. In a trace of the first, the measured rate did not collapse. The receiver read nothing for some milliseconds at a time, with a millisecond of credit,
and turns grew to 60,000 a second. With no turns at all, two runs of two had no error, so their work still feeds the backlog. No ceiling on the cap, a deeper queue, and ignoring silences each cured nothing.

Of 138 random simulated loads of pages, pushed and pulled, 18 had errors at 416700f. Four still do, and no other. Some [waited over 500 ms under loss](bug-lost-turns-made-a-message-wait-a-second-round.md), which is now rarer.

## A profile, and a second attempt

The receiver's two cores were profiled during a collapse. Five things grew or went wrong with the backlog, and each is changed (rules B5, G6, R3 and section A):

| What | Now |
|---|---|
| Plans took about half of the bulk threads' time, under the scheduler's lock | They are up to ten times rarer, and touch only messages whose class changes |
| Every waiting call was polled every 40 to 80 ms, which took most of a core | Most of a session's are polled every 200 or 480 ms |
| The bulk threads gave way after every batch | Not at a *pressed* host: one that is late, and has 500 messages or is short of time |
| The pacer took their absences for a slow link | A pressed host goes by its best recent rate, and by losses and marks |
| 50,000 turns a second filled the socket ahead of scheduled chunks | A pressed host gives a turn as late as it can, by 360 ms |

Failed calls of 53,652, and the slowest call, on eight cores of a busy machine, of which the receiver had two:

| | Before | Now | `tcp-dscp` |
|---|---|---|---|
| Plain hosts | 5,480; 28,455 | 0; 0; 0 (0.7 s) | 0; 0; 0 (1.0 to 1.4 s) |
| The same as pushes | 5,304; 25,805 | 0; 0 (0.8 s) | 0; 0 (1.0 s) |
| The kernel's rack | 27,603; 27,985; 30,907 | 0; 0; 0 (0.6 to 1.1 s) | 0 (0.8 s) |
| Tuned hosts | 0; 0 (1.3 s) | 0; 0 (0.6 s) | not run |

**It stays open.** When other programs slowed the machine's memory, two cores carried only 2.1 of the 2.7 Gbit/s even with no backlog, and drafts of this fix then failed up to 15,000 calls on the kernel's rack,
in about one run of four. Every waiting message still costs a turn each 360 ms, so a host that is a second behind carries about half of what it could. Only cheaper messages would cure that.

`a_host_that_is_behind_does_little_more_for_each_page` fails without it: 2.1 turns and 5.7 polls a page, for 1.5 and 0.5.

It costs this. At a pressed host short calls share the cores equally with bulk, the port's queue may reach the threshold for marks, and a waiting message gets a byte every 360 ms.
A lost refusal of one among hundreds of long calls is noticed after up to 480 ms. In the simulated scenarios, the short P99 of `shuffle` is 207 us for 199, and of `backlog` 3,165 for 3,010.

## Review of the second attempt

An independent review found that [jitter starved a pressed host](bug-jitter-starved-a-pressed-host.md), and mended that. On the kernel's rack, pages of 17, 30 and 64 KB and pushed pages then failed no call in two runs each, nor did the first load in seven.
While other programs loaded the machine heavily, one run of six still failed 34,489 calls before that change, and every variant that was tried collapsed in the same minute. TCP was not run then.
In three runs of `lab incast` on eight cores Fast was kept, with a flood P99 of 408 to 750 us, for 486 to 613 before B5.

It added `a_bulk_thread_stops_giving_way_only_while_its_message_is_short_of_time`, which fails if the threads always give way, and `a_restart_soon_moves_or_ends_thousands_of_calls_that_wait_in_the_bulk_lane`, which shows that the rare polls still notice a restart within 100 ms.
The first is sure to reach only the sender's condition, and not a pressed receiver's.

## On few cores

`taskset -c 0-9 unshare -Ur lanebreak figures pages-10 --quick` fails 84,557 of its calls on ten idle cores, at 1.9 Gbit/s, and none on 32. TCP failed none on ten in an earlier run.
[Fewer probes](../../decisions/a-page-alone.md#a-flood) hardly changed that.

## Fix

[Backpressure on pulls](../../decisions/backpressure-on-pulls.md) (rule R8). `a_caller_that_is_behind_a_flood_of_pages_fails_none_and_holds_no_short_call_back` fails without it.
[Two smaller faults](../open/bug-pages-wait-at-a-caller-that-is-behind.md) remain.
