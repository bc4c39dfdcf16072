# The built-in `starve` collapses on real processes

Found as: pages-4; an independent review of 0e476101, limits-2 and limits-3

Kind: Calls that fail though their load fits

Users see: Hosts that are short of cores can refuse most of a steady flood of long requests. With all 22 hosts of `starve` on four cores, six calls in ten failed when last measured, where TCP failed one of 27,000. Cores that a hypervisor or other programs take away do the same. When thousands of requests of 20 KB a second overload a link, up to 6% can end *unknown*.

## How it showed

`lanebreak lab starve` is at the edge of what the lab's switch carries. Up to 11% of its calls failed, and 50 to 82% with tuned hosts,
where TCP failed none. Simulated, with one core for each host, 14,114 of 27,000 failed.

An independent review showed it with no switch and no fault (record-4). Twenty callers pushed 100 KB for 5 s, and all shared two cores. TCP failed no call.

| Gbit/s offered | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| Calls | 6,240 | 12,500 | 25,000 | 50,000 |
| Finished, in two runs | all | 9,571; 8,299 | 608; 659 | 28; 45 |

## Cause

Once messages waited, each got a fairness grant every 47 ms, and the cap grew to many times the port. Both are more work for whatever is
behind already, so that it fell further behind.

What is left shows where threads lose their cores. In [one trace](#an-attempt-that-was-undone-ignoring-marks-while-the-link-has-room), they caught up in clumps, which the port marked, and the marks kept the ceiling too low for the next absence.
That need not be all of it: ignoring the marks showed no clear gain on real cores.

With tuned hosts on 32 cores, over 1% of all chunks overflowed a socket, and 6 to 11% in the runs that failed.
[That is mended](../../decisions/short-queues-beside-short-calls.md#two-more-faults): a socket holds less than the credit that it was allowed.

**The collapse on few cores is not.** Under `taskset` with four calm cores, `lanebreak figures starve-plain --quick --scale 1` failed 24,968 calls, and `tcp-dscp` none, at 9.3 Gbit/s. On the process rack TCP too fails 10,000 or more.
In a trace the rate stayed at 2 Gbit/s while 17,000 messages gathered, and the express lane's threads took two thirds of the cores. Nothing held pushes back at their caller.

## What was tried

| | What it did |
|---|---|
| The fixes for [the backlog of pages](../fixed/bug-a-backlog-of-pages-feeds-itself.md) and [the overflowing port](bug-grants-overflow-the-port.md) | Kept. The simulated run fails no call. [The whole scenario on 32 idle cores](#after-the-profile-of-the-backlog-of-pages) fails none on plain hosts, and some in about one tuned run of eight |
| [Backpressure on pushes](../../decisions/backpressure-on-pushes.md) | Kept. Of record-4's 50,000 calls, 13,842 finished for 22, and nearly all others were not executed. On a busier machine only 1,981 did, and 2,411 ended unknown. TCP finishes all. |
| [Four more changes to it](../../decisions/backpressure-on-pushes.md#what-still-collapsed-and-four-more-changes) | Kept. Of record-4's calls none ended unknown, and four times the load finished 68% as many. [`starve` on four cores](#on-four-cores-with-backpressure) gained a fifth |
| [Ignoring marks while the link has room](#an-attempt-that-was-undone-ignoring-marks-while-the-link-has-room) | Undone, since [it fails loads that had passed](#review-of-that-attempt) |
| [A narrower rule](#review-of-that-attempt), by which only the ceiling ignores them | Not kept, since it showed no gain on real cores |

The first fixes were first measured on four real cores of a busy machine. The same load at 3 Gbit/s failed 1,162 of 8,311 calls in one run before, and
none in two after. But at 5 Gbit/s it still failed 376 to 9,600 of 13,811, where TCP failed none and took 1.1 to 1.3 s. There the measured rate fell
to a few percent of the link while chunks waited over 8 ms in hosts. The later runs follow below, in order.

## Test

Simulated, and passing, in `lab/sim/tests/sim/pages.rs`: `cargo test -p lanebreak-sim --test sim a_receiver_that_falls_behind`

Simulated with every core shared, and passing since [the bulk controller](../../decisions/the-bulk-controller.md) lost its ceiling, in the same file: `cargo test -p lanebreak-sim --test sim marks_do_not_keep`

Simulated with a quarter of a core for each host, and an expected failure, in the same file: `cargo test -p lanebreak-sim --test sim short_of_cores`. It fails 14,304 of about 27,000 calls.

On four real cores the count depends on the machine, from none to six in ten. So that test demands only that every message is whole and runs once: `cargo test -p lanebreak-lab --test lab steady_pushes`

## Cost

As for those two.

## Review

An independent review ran `lab starve` on ten quiet cores, which scales it to 31%. No call failed on three seeds, plain or tuned, and the slowest took 0.7 s. At 416700f one plain run failed 2,655 of 8,522.
The same load at 5 and at 7 Gbit/s failed none in one run each, and was quicker than TCP. So it did not see the collapse, but had too few cores for the whole scenario.

## At full scale

On 32 idle cores, `lanebreak lab starve` then failed no call in seven runs, where 416700f failed 4,663 to 8,948. With `--hosts tuned` it failed none in six runs and 1,784 in one, where 416700f failed over 20,000. All were of one seed.

## After the profile of the backlog of pages

[Those fixes](../fixed/bug-a-backlog-of-pages-feeds-itself.md) apply to pushes too. On eight cores of a busy machine, `lab starve --seed 2` failed no call in two plain and two tuned runs, where 416700f failed 1,209 of 6,906 in one plain run.
Pushed pages failed none, for 5,304 and 25,805.
The whole scenario then ran on 32 idle cores, on random seeds. Plain hosts failed no call in six runs. Tuned ones failed none in 14 runs of 16, 279 in one and 4,797 in another, so this stays open.

[Later](../../runs/what-the-third-fixes-cost.md) one tuned run of four failed calls on a calm machine. While a hypervisor took the cores away, all four tuned runs did, and one plain run of four.
[On the final code](../../runs/where-the-fixes-ended.md#speed) four calm runs of each failed none. While a hypervisor took about a quarter of the cores, tuned runs failed 23 to 81% of their calls, and four plain runs of five failed some, as did all five of `incast`. TCP was not run there.

## An attempt that was undone: ignoring marks while the link has room

A trace of the same load at 3 Gbit/s, on four cores beside busy loops, showed a link that was half idle, no loss, and all credit out. Whatever had lost its core caught up in a clump, the port marked that,
and the marks held the ceiling at 0.5 to 1.5 MB: too little for the next absence. So a *swamped* host was made to go by losses alone: one that is pressed, has over 500 messages,
has run short of time, and carries under 80% of a known rate. Marks then cut neither a window nor the ceiling, and any loss with a mark lowered the ceiling.

Failed calls in each run, with tuned hosts, in turn:

| | Without | With | `tcp-dscp` |
|---|---|---|---|
| `starve` on ten cores, each taken for a quarter of the time, 2 to 20 ms at once (8,637 calls) | 244 to 864, in all five | 0; 0; 0; 0; 382 | 7 to 931, in all five |
| The same beside a busy loop on each core | 4,863 to 6,283 | 4,197 to 5,608 | 3,932 to 5,402 |
| That load at 6 Gbit/s on ten cores, idle or taken for an eighth | none in seven | none in seven | 162 in one of seven |
| Simulated at 12 Gbit/s, every core shared, marks from 65 KB | 966 | 0 | |

The last is the expected failure above. Like loads at 3 to 6 Gbit/s do not show it.

It cost drops while a host was swamped: 200 to 530 packets in the first row, for none, and short calls share that port. Of 300 random simulated crowds at busy hosts, many of them overloads, 80 had errors, for 82, and 2% more calls failed in all.
Eight lost their errors, up to 3,090. Six gained some: four one call, one 30, and one 799, which needs the link for over 1.3 s amid jitter. A survey of 210 generated loads with tuned hosts read the same, and 2,000 seeds of the swarm passed.
On ten cores `lab incast --hosts tuned` kept every promise and dropped nothing, in two runs before and two after.

Also tried, on four cores. Credit for 8 ms in hosts did nothing by itself. With marks ignored it also cured the pushes, but a flood of pages then lost 28,000 packets, for 600. Without the test for room, those pages lost 1,500.

## Review of that attempt

An independent review found that it fails loads that had passed, so **it was undone**. Of 1,022 new simulated crowds at busy, tuned hosts, five lost their errors and six gained some.
Floods of 1.5 to 3 s of the link failed 8% fewer calls, and the loads of up to 1.2 s 17% more. The review then ran some of those that had changed most, on eight seeds each. It also tried a narrower rule, by which only the ceiling ignores marks and losses count as ever.

| Simulated | Without | With | The narrower rule |
|---|---|---|---|
| 13,125 pages within a second at 3 Gbit/s, beside two TCP streams: failed calls | none | 2,138 to 3,612, on every seed | none |
| Two loads behind a shared uplink, with 2 ms of jitter: runs that fail calls | 1 of 16 | 13 of 16 | 1 of 16 |
| The slowest message of another host behind the swamped one's uplink | 13 to 67 ms | 186 to 527 ms | 12 to 38 ms |
| Three loads that it cured: runs that fail calls | 19 of 24 | 2 of 24 | 19 of 24 |
| Steady pushes at 12 Gbit/s, as above: failed calls | 156 to 993 | none | none |

The rule takes a link that is not full for a path that has room. But a neighbour or a slower uplink also keeps a link under its rate, and there the marks are true.

On real processes the gain was not clear. At full scale on 32 cores, tuned `starve` failed calls in 3 runs of 12 with it and in 7 without, but a hypervisor kept the cores waiting three times as long in the runs without. Plain hosts failed none either way.
On eight cores of a busy machine, each also taken for a quarter of the time, six runs failed 12,683 calls without it, 13,198 with it, and 15,419 with the narrower rule. With 15% taken, eight runs failed none without it and none with the narrower rule.

So the narrower rule was not kept either. Of 875 simulated loads none gained errors, but only two lost theirs. It still slowed another host in some, and showed no gain on real cores. It is the place to begin again.

## Review of the backpressure

An independent review found three loads whose calls it failed, and that had failed none before: [two beside a crowd](../fixed/bug-a-crowd-of-pushes-shut-out-smaller-requests.md), and [one at a full link](../fixed/bug-a-backlog-at-a-full-link-was-taken-for-a-crowd.md).

## On four cores, with backpressure

    taskset -c 0-3 unshare -Ur lanebreak figures starve-plain --quick --scale 1 --runs 3 --against OLD/lanebreak

| Three runs, while a hypervisor took 3 to 9% | Failed, of about 27,300 | Gbit/s |
|---|---|---|
| 8d487d07 | 18,569 to 18,924 | 1.9 to 2.0 |
| With the four changes, and plans that rest from 500 us | 16,343 to 17,850 | 2.3 to 2.5 |
| `tcp-dscp` | 1 | 8.4 to 8.6 |

At 0.3 and 0.5 of that load it carried 1.5 and 1.6 Gbit/s, though the hypervisor then took 12 to 14%. So more load no longer finishes less. What is left is that a push costs more than over TCP.

The profile is flat. Bulk threads had 44% of the samples, and the kernel 57%. The dearest functions were the kernel's `finish_task_switch` (8%) and its unlocking (8%), and the cipher took 4%.
In record-4 a push that finishes costs about 20 switches of threads, and 3 over TCP. Six of those are of the server's workers. Only cheaper pushes can close that gap.

## On the lane of bundles

Four runs of five on four calm cores now fail no call, and the other failed 6,493. So the test no longer demands that the bug shows.

## A backlog makes no push cheaper

The review of 0e476101 showed it in three runs of three each. TCP failed no call.

| Load | Failed calls | With [five rough changes](bug-a-mesh-of-pages-spends-its-cores-on-messages-that-wait.md#what-was-tried) |
|---|---|---|
| `starve` on three cores, at 9 Gbit/s for 6 s. TCP's slowest call took 1.0 s | 9,537 to 11,058 of 52,887 | None in four runs of six; 739; 3,828 |
| Pushes of 100 KB on two cores, at 6 Gbit/s. TCP's took 0.02 s | 4,687 to 12,501 of 29,977 | None in five of six; 3,117 |

`starve`'s own 3 s on four cores failed none only because it ended before its backlog was too long: it carried 6.6 to 6.9 Gbit/s of 9.3.

The rate stays level beyond the knee, so backpressure works. But each push makes its whole round of sends and wakings alone, however many wait:

| For a push of 128 KB | Sends | System calls | Switches | us in all | Cipher | Kernel's sends and reads | Sleeping and waking | All else |
|---|---|---|---|---|---|---|---|---|
| Lanebreak | 8.7 | 61 | 15 | 585 | 65 | 142 | 80 | 261 |
| TCP, which encrypts nothing | 1.8 | 25 | 9.6 | 284 | 0 | 146 | 50 | 66 |

Two rules prevent batches. A waiting push leaves as soon as one has ended (`release_pushes` in `express/caller/pushes.rs`). And one send of grants asks for two quanta at most, which is about one such message (`bulk/scheduler/grants.rs`).
Changes 5 and 4 of that list undo them, and each alone saves about a fifth. They move the limit, and do not remove it.

An expected failure counts the moments at which waiting pushes leave. There are 2,872 for 2,872 pushes. With those two changes there are 207 for 3,287, and it passes. The simulated test `short_of_cores` gains nothing by them.

    cargo nextest run -p lanebreak-proto push_batches
