# The last audit

An independent review, by someone who wrote none of the library, ran [the audit](../../lab/audit/README.md) and the black box against [the promises](../../docs/promise-list.md). These are all of its runs, with a section for each commit.
**[The section on ad32aa6](#on-ad32aa6) is the latest.** The one [on 8abcd68](#on-8abcd68) has the tests and the probes by hand, which were not repeated.
No failure was run again to make it pass. [The verdict on each promise](the-verdict-on-each-promise.md) rests on those two.

## On ad32aa6

That is "Merge branch 'locks4' into next", which has the last fixes. Each part and each layer ran once, and the machine's other cores were busy.

**No data was lost and no answer was wrong. Both parts of the audit held, but the machine was too noisy to judge Fast. Six of the black box's twelve layers failed.** Two of their faults had no bug listed, and ba20095 has both too:
[a drain can end before a lost answer is asked for](../bugs/fixed/bug-a-drain-ends-before-a-lost-answer-is-asked-for.md), and a caller sheds calls in the last second of its own outage.

| Command | Cores | Verdict |
|---|---|---|
| `lab/audit/run --seed 131` | 10 | 71 promises held, none was broken, and 59 were not judged |
| `lab/audit/programs/run --seed 61` | 4 | All 58 of its promises held |

The first was run from the review's own copy. It had 1,567,629 calls, 2,781 streams, 2,731 gRPC calls, 1,467 transfers and 40,781 cache requests, through 33 kills, 30 pauses and 47 cuts. Every rule that judged anything caught a doctored record.

- In `incast` the short calls' P99 was 23 and 27 times their unloaded median. But TCP's was as long, 19 ms, and over 7 ms before the flood, so nothing was judged. To tell noise from a fault, `lab/audit/run --seed 132 incast` was run on a quieter machine. It held, with 4.7 and 5.0.
- In `suspect` 32 calls took 2.000 to 2.056 s, and 25 of them were late while the sleeping threads were on time. The rule excuses them since their runtime's own timer was late too, which is W1. On ba20095 that scene had 45.
- In `overload` 23, 26 and 25 shards finished, where 23, 17 and 23 fitted.

### The layers

Each ran with 30 s of faults, on five or six cores and four at a time: `lab/blackbox/run.py --seed 271 LAYER`. The machine was slow: 11 or 12 shards fitted in a flood, where 29 had.

| Layer | Requests | Verdict |
|---|---|---|
| `rust` | 158,356 calls, 468 transfers | Held |
| `tuned` | 156,013 calls, 308 transfers | Held |
| `paths` | 169,667 calls, 463 transfers | Held |
| `python` | 33,643 calls, 341 transfers | Held |
| `grpc` | 6,060 calls | Held |
| `cache` | 2,622 stores and loads | Held |
| `overload` | 400 calls | **P23 broken** in 5 floods of 10, of which the worst finished 9 of 11. It is [an open bug](../bugs/open/bug-an-overloaded-receiver-finishes-less-than-fits.md) |
| `tuned-overload` | 400 calls | **P23 broken** likewise in all 10, of which the worst finished 1 of 5. In all 18 of 43 finished |
| `stated-overload` | 400 calls | **P23 broken** in 2 floods of 10, which finished 10 of 12. The relay was probably slower than the stated rate, by which 13 fit |
| `tuned-rolling` | 135,971 calls, 318 transfers | **P31 broken** by one call of 7,461. It [waited for a successor](../bugs/open/bug-a-call-that-waited-for-a-successor-ends-unknown.md), ran with 60 ms left, and its long response did not come in time |
| `tuned-surge` | 164,407 calls, 331 transfers | **P22 broken** by 282 short calls of one caller, in one outage |
| `tuned-named` | 166,613 calls, 298 transfers | **P22 broken** by 6 such calls and one long response that was refused. **P29 broken** by 1 call of 40 in the scene `a_drain_outlasts_a_lost_answer`. Two timeouts were late with their cores |

Those short calls began while their own caller was cut off or muted, with under a second of that to go. They ended "overloaded", and so not executed, where the rule wants them to wait the outage out.
Those runs were not traced, but [a test now shows the same fault](../bugs/fixed/bug-an-outage-after-congestion-passes-for-an-overload.md). Nor were the refusals of long messages traced.

In the scene of the drain, a call ran and ended *unknown*. A drain waits 50 ms for a lost answer to be asked for, and a caller can take 40 ms to ask.

To see whether the code had got worse, three layers and that scene were then run on both commits, side by side. These runs replace no verdict.

| | ba20095 | ad32aa6 |
|---|---|---|
| `stated-overload` | Held | Held |
| `tuned-named`: needless errors | 140, all of short calls in their caller's outage | 1 |
| `tuned-surge`: needless errors, in six runs | 0, 0, 291, 0, 301, 1 | 0, 2, 523, 295, 301, 0 |
| The scene of the drain alone, twelve times: calls of 480 that failed | 12 | 15 |

Each of those hundreds in `tuned-surge` was of the same caller, while it was muted. So few runs cannot show whether that has become likelier.

## On ba20095

That is "Record the floods of pages on the final code". Each part ran once, on ten cores, and the machine's other cores were busy.

**No data was lost and no answer was wrong. Both parts failed, each in one scene: one by a known weakness, and one by a new bug, which is mended.**

| Command | Verdict |
|---|---|
| `lab/audit/run --seed 121` | 70 promises held, **P5 and P21 were broken**, and 58 were not judged |
| `lab/audit/programs/run --seed 51` | 57 held, and **P22 was broken** |

The first was run from the review's own copy. It had 1,579,844 calls, 2,914 streams, 2,929 gRPC calls, 1,760 transfers and 42,139 cache requests, through 33 kills, 33 pauses and 40 cuts. Every rule of both parts caught a doctored record.
The short calls' P99 in `incast` was 4.5 and 4.1 times their unloaded median. In `overload` 26 shards finished each time, where 23 to 25 fitted.

- **In `behind`, 103 short requests of 26,305 waited 0.5 to 0.82 s** while TCP's took under 0.1. None failed. After its first pause the server was neither idle nor held up, but ran only 2,070 to 2,280 calls a second, of 1,880 offered.
  So its backlog took 4.8 s to go, and TCP's about 3. Meanwhile some requests waited up to 0.7 s longer than the median. The second pause took 3.7 s, and drew no complaint.
  The review guessed that lost calls had waited for their retries, and that was wrong. In later runs no socket dropped a packet, and [the callers' windows let calls be overtaken](../bugs/fixed/bug-calls-are-overtaken-while-a-server-catches-up.md). That bug is open, and is part of W7.
- **In `slow`, one long call ended "unknown"**: [the tail of its request was held back](../bugs/fixed/bug-the-tail-of-a-long-request-was-held-back.md).

### A search beside it

The review then read the cache, `cp`, `serve`, transfers, and Python's calls, buffers and streams. It found five bugs, each shown by a test and mended:

- [A draining server committed a push that had been cancelled](../bugs/fixed/bug-a-draining-server-committed-a-cancelled-push.md).
- [A push that went on to replace its object was called "not executed"](../bugs/fixed/bug-a-push-that-committed-was-called-not-executed.md).
- [A second reader of a Python stream passed an item that was then lost](../bugs/fixed/bug-a-second-reader-passed-a-lost-item.md).
- Children of one `fork`ing supervisor passed for one run, [of a transfer's server](../bugs/fixed/bug-servers-forked-from-one-builder-passed-for-one-run.md) and [of a cache](../bugs/fixed/bug-a-cache-that-was-forked-anew-stored-a-value-under-anothers-key.md).

It also had `strace` fail one system call of a pulling `cp`, or of `serve` during a push, or kill the process there: 13 kinds of call, at each of their first uses, with a wrong draft left over in a third or more.
In 502 such copies no file was torn, and each success was true. Each error that no kill caused left the old file or said that the new one was in place, and a second copy always succeeded. The script was not kept.

With all six fixes, these held: `lab/audit/run --seed 122 transfers pulls starve incast overload`, on a machine too noisy to judge Fast, and `lab/audit/programs/run --seed 52 copies folder syncs movers generators slow`.

## On 0806b97

That is "Record two more readings of the changed tests, and restore a figure in the guide to failover".

**No data was lost and no answer was wrong. Both parts of the audit held. Two layers of the black box failed, both by a known bug, and no bug is new.** No rule caught any of the other open bugs, which does not close them.

### Both parts of the audit

| Command | Cores | Verdict |
|---|---|---|
| `lab/audit/run --seed 111` | 10 | 72 promises held, none was broken, and 58 were not judged |
| `lab/audit/programs/run --seed 41` | 6 | All 58 of its promises held |

The first was run from the review's own copy, whose scenes and rules are the same. It had 1,557,387 calls, 2,947 streams, 2,782 gRPC calls, 1,334 transfers and 41,790 cache requests, through 31 kills, 34 pauses and 45 cuts. Every rule of both parts caught a doctored record.
The short calls' P99 in `incast` was 3.5 and 3.3 times their unloaded median. In `overload` 27 shards finished each time, where 28 fitted.
5,269 calls outlasted their timer by over 100 ms, pauses included, and none of them while the sleeping threads were on time.

### Each layer of the black box

Each ran with 30 s of faults: `lab/blackbox/run.py --seed 261 LAYER`. The first eight had six cores, which they shared with a run of the tests. The last four ran up to three at a time, on five or six cores each.

| Layer | Requests | Verdict |
|---|---|---|
| `rust` | 156,946 calls, 692 transfers | Held |
| `tuned-rolling` | 142,591 calls, 517 transfers | Held |
| `python` | 44,810 calls, 513 transfers | Held |
| `grpc` | 7,157 calls | Held |
| `cache` | 3,015 stores and loads | Held |
| `paths` | 180,710 calls, 642 transfers | Held |
| `tuned` | 156,918 calls, 428 transfers | Held |
| `stated-overload` | 400 calls | Held: 13 of 13 finished in each flood |
| `tuned-named` | 160,291 calls, 334 transfers | Held |
| `tuned-surge` | 154,522 calls, 340 transfers | Held. One timeout was late with its core |
| `overload` | 400 calls | **P23 broken** in 3 floods of 10, of which the worst finished 20 of 29. It is [an open bug](../bugs/open/bug-an-overloaded-receiver-finishes-less-than-fits.md) |
| `tuned-overload` | 400 calls | **P23 broken** likewise in all 10, of which the worst finished 2 of 8 |

That last layer did worse than it had on 8abcd68. To see whether the code had got worse, it was run twice more on each commit, side by side on six cores each, which were swapped in between. **All four runs failed, and the commits did alike.**

| | Floods under 85%, of 20 | Finished, of what fitted | The worst |
|---|---|---|---|
| 8abcd68 | 19 | 109 of 217 | 4 of 14 |
| 0806b97 | 20 | 115 of 212 | 5 of 12 |

## On 8abcd68

That is "Record an audit after the third fixes". The machine's other cores were busy.

**No data was lost and no answer was wrong. Both parts of the audit held. Three layers of the black box failed, two of them by a known bug. Two bugs are new:**

- [A call that waited for a successor ended "unknown"](../bugs/open/bug-a-call-that-waited-for-a-successor-ends-unknown.md), once in 10,521 (P31).
- [The simulated `incast` misses Fast](../bugs/open/bug-an-incast-misses-fast.md), which no bug listed (P4).

### The audit

| Command | Cores | Verdict |
|---|---|---|
| `lab/audit/run --seed 101` | 10 | 72 promises held, none was broken, and 58 were not judged |
| `lab/audit/programs/run --seed 31` | 5, which four simulations shared during `copies` | All 58 of its promises held |

The first had 1,565,154 calls, 2,946 streams, 2,913 gRPC calls, 1,287 transfers and 40,623 cache requests, through 30 kills, 37 pauses and 45 cuts. Every rule of both parts caught a doctored record.
The short calls' P99 in `incast` was 2.9 and 2.7 times their unloaded median. In `overload` 27, 26 and 27 shards finished, where 24, 27 and 28 fitted.
2,749 calls outlasted their timer by over 100 ms, pauses included, and none of them while the sleeping threads were on time.

### The black box

Each of its twelve layers ran once, on five cores, with 30 s of faults: `lab/blackbox/run.py --seed 251 LAYER`.

| Layer | Requests | Verdict |
|---|---|---|
| `rust` | 168,003 calls, 683 transfers | Held |
| `tuned` | 165,744 calls, 411 transfers | Held |
| `tuned-rolling` | 152,051 calls, 441 transfers | **P31 broken** by [one call](../bugs/open/bug-a-call-that-waited-for-a-successor-ends-unknown.md) |
| `tuned-named` | 163,327 calls, 405 transfers | Held. One timeout was late with its core |
| `tuned-surge` | 156,739 calls, 352 transfers | Held. Likewise |
| `paths` | 173,259 calls, 645 transfers | Held |
| `python` | 41,773 calls, 503 transfers | Held |
| `grpc` | 8,076 calls | Held |
| `cache` | 2,976 stores and loads | Held |
| `stated-overload` | 400 calls | Held: 13 of 13 finished in each flood |
| `overload` | 400 calls | **P23 broken** in 1 flood of 10, which finished 23 of 29. It is [an open bug](../bugs/open/bug-an-overloaded-receiver-finishes-less-than-fits.md) |
| `tuned-overload` | 400 calls | **P23 broken** likewise in 7 of 10, of which the worst finished 5 of 9 |

### Tests

The 60 tests that the verdicts name were read, and run once, one of them on a later commit. All passed.

### By hand

These probe what no rule or test judges. Each was a few lines of Python or a command, on loopback or in the simulator, and was not kept.

| | Probe | Result |
|---|---|---|
| P4 | `lanebreak sim incast`, with plain and tuned hosts, with and without priorities | **Missed**, unless hosts are tuned and have priorities or open sessions: [the figures](../bugs/open/bug-an-incast-misses-fast.md) |
| P7 | A server whose monotonic clock is ten days ahead, and one a minute behind (`unshare -T`) | 400 calls of 400 came back whole |
| P8, P46 | A request, a response and a stream's item of 256 MiB, and of one byte more | Whole, and refused |
| P32 | `serve` gets SIGTERM while a puller is frozen, once and twice | It exits 0 after 1.95 s, and ends at the second signal |
| P75 | Keys of 1,024 and 1,025 bytes. Values of 1 byte, 256 MiB and one byte more | Whole within the limits, and refused beyond |
| P93 | Either end of a stream holds the GIL for 3 s | All 200 items came, in order |
| P104, P126 | A capture of calls of 9 B to 900 KB, between MTUs of 1,300 and 9,000 either way | No packet was longer than the smaller, all forbade fragments, and none showed the body or the method's name. A first capture also counted the kernel's ICMP |
| P115 | A caller is killed amid long calls | Its bytes were freed after 2.0 s, and its session after 60.1, looking every 0.25 s |
| P116 | 1, 30 and 300 peers call in turn | 29 threads throughout, and 39, 39 and 43 descriptors |
| P117 | Requests of 16 MiB, and then none | The server had 30 MiB, then 111 for ten seconds, and 31 by fifteen |
| P123 | Calls of 10 B and 5 MB, as the user `nobody` | Whole |
| P127 | A peer that states version 200 | The error names 200 and 2 |
| P129 | `lanebreak sim incast --no-priorities`, plain and tuned | No packet was dropped. Which message went first was not looked at |
