# Earlier audits

[The first version's last audit](audit-of-the-first-version.md) has an entry of its own. This is what those before it found, as they wrote it then. The first two were
at `065bf52` and `b772d35`. "Rule 9" is `no_needless_errors`.

## Findings of the first two

The first four are from the first audit, at `065bf52`.

1. **Fixed: a Tokio handler outlived its deadline** by up to half a second if its caller was dead or cut off, in 25 of 298 cases.
   Now none of 431 hanging handlers was late, and those of calls with short timeouts were held to 50 ms.
2. **Stands in part: refusal is not always early.** Of 600 calls, 360 finished and 240 were *not executed*. None ended *unknown*, as two had
   before. The median refusal came after 0.11 s, but 39 came after 0.25 s and 20 after more than a second. Four calls were never refused, and
   expired at their deadline. The documents give no figure for "early"; the rule allows a second. The relay's rate varies with the machine's load.
   The receiver has [changed since](../decisions/a-last-look.md). In its author's runs none of 268 refusals was late on an idle machine, and 6 of 574 on a crowded one.
3. **Fixed: a restarting Python server could refuse a transfer** before it had been given its folder. `edges.py` now leaves that gap open
   for 0.1 s, and the push succeeds. None of 309 transfers under load was refused, but none of them met a quick restart alone.
4. **Not seen again, and not known to be fixed: heavy reordering can fail a long call.** One response of 33 MB was refused while a quarter of
   its packets were up to 5 ms late. Rule 9 excuses calls of over 1 MB on a bad link. This time all 115 of those ended as planned.
5. **`calls_end` failed for 110 calls, by 1 to 6 ms, most likely through the audit's fault.** All belonged to one host that drained and
   exited without recording their ends. They were charged up to the moment when the exit was noticed, by a poll every 50 ms: 2.006 s after
   the first began. The host's last event was at 1.934 s. That record cannot prove when it exited, and still fails. Hosts now
   record their own exit, with the limit unchanged. The Rust layer was then run once more, with the same seed and faults:
   442,175 calls, no rule broken, and a longest drain of 1.97 s.
   Somebody else has read that change: the limit is the same, and only the moment of the exit is truer.

## The audit's own mistakes

Its first runs raised three false alarms, each traced before the audit was changed. The relay let duplicates through
a cut. A killed caller was taken to be alive until it had been reaped. And grpcio's server can take a reset stream for
a finished one, which it also did in 7 of 200 calls with no proxies; `proxy out` was seen to send a reset, and no end of
stream, on a deadline, a cancellation and the death of `proxy in`.

One doctored record went unnoticed, because any outage excused a whole wait for a byte. The rule was narrowed, and the records were judged again.

The second auditor checked those four changes:

| Change | Judgement |
|---|---|
| A cut stops duplicates and late packets | Right, and as strict |
| A killed caller's calls end at the signal | Right, and as strict. A drained caller had the same flaw: finding 5 |
| A gRPC stream that is reset within 0.1 s is not judged | Right about grpcio, but **looser**: wrong messages before a reset went unseen, and so would an end of stream followed by a reset. Now what arrived must be a prefix of what was sent, and `grpc_edges.py` reads the frames |
| An outage excuses a wait only up to its end | Stricter than before, but it **still excused the time before the outage**, and the doctoring had been moved clear of all outages. Now every stretch between outages is judged, and a second doctoring runs into them |

The second auditor also found that no rule timed a refusal or a drain, or judged a transfer across a restart. A cache that always
missed would have passed, and so might a host that crashed just before it was due to be killed. A drain excused a handler that never ran. All these were
tightened before the run, and the new rules find findings 2 and 3 in the first audit's records. The checker crashed once, in doctoring a call
that had no end; that was mended and the same record judged again.

## Changes to tests

The first audit searched the history, up to about `ce39fa3`, for changes to a test's limits, timing, workload or seed.
Three are looser than what they replaced. The second audit read no tests, so later changes are not covered.

| Commit | Change | Judgement |
|---|---|---|
| `8e2d291` | A waiting message may stall for 60 ms, not 40, since nudges became rarer | **Looser.** The test has no faults, and the aim of 100 ms still holds |
| `ba0f9fd` | The stall checker excuses a message whose sender was killed while its receiver was paused | Right for that case, and unchanged without faults. **Slightly too wide:** it also excuses a message from the restarted sender |
| `835bfb4` | An idle peer's memory is measured as what 2,400 more peers add, which leaves the pool of buffers out | **Looser** by the pool's size. Fair as a cost for each peer, and the test has no faults |
| `63291b0` | `chaos` has 1,167 outages in 45 s, not 1,140 in 60 s | Denser faults and the same limits, but a quarter fewer calls, and more of them near an outage, where errors are excused |
| `008e0c9` | With no short calls, the lab warns of a lag of 10 ms, not 1 | A warning, and no verdict |
| `c0d412b` | A call into a long cut must be *not executed*, and a new case must be *unknown* | Right, and as strict |
| `5b80b60` | Only the server's own packets count as its answers to a flood | Right, and as strict |
| `45b7de3` | Behind the proxies, a handler's end is timed from its start, if that was after the fault | Right; the limit is the same |
| `088025d`, `892025e`, `b5197ec`, `dd7d0c6`, `e32358f`, `e90c799` | Cheaper payloads, shared helpers, other units | As strict |

## The third audit

It added the `tuned` layers, and ran each layer once at `63c4083` with seed 47: 769,243 calls and transfers, 45 kills, 48 pauses, 23 drains and 67 cuts.
No message had a wrong byte, no call ran twice, and no outcome was false.

No failed run was repeated, but for those of findings 3 and 4, once, after their tests were mended. Eight runs with seeds 31 and 32 came first,
at `e1b3623` on a crowded machine, and found only the first of these.

1. **Refusal is not always early.** On the crowded machine 8 of 198 refusals came after more than a second, and 9 of 283 on tuned hosts. Four of
   them were calls that expired at their deadline. Both layers failed, and nothing has been changed for it since. On the calm machine the latest of 370 came at 0.87 s.
   In `tuned-surge`, where no rule times them, 45 of 409 were late, all on bad links or in outages. Every one was truly *not executed*.
2. **Seven calls of one Python step returned after 2.023 to 2.027 s.** A thread of that process waited 51 ms for a core about then, so the checker reports them
   apart and does not fail. Python's time includes getting the GIL back. No Rust call was late.
3. **One Python call with a timeout of 80 ms returned after 138 ms**, and that layer failed. No thread of its process recorded anything for 67 ms, from the
   moment when the audit began to overwrite an 18 MB buffer with the GIL held. That is the likely cause. The audit now overwrites in pieces, under the same rule.
   A second reader accepts that, as the record's two longest silences outside faults both begin at that copy, but could not prove it: alone, the copy takes about 10 ms.
   One more run at `6165b1b`, with the same seed and length, kept all 8,778 timeouts, though processes still fell silent for up to 45 ms of the 50 allowed.
4. **The cache layer failed because its rule was wrong.** A load returned a value whose store began 4 ms into that load, which is allowed. The rule now takes stores that began
   before a load ended, and still rejects later ones. The same record then passes. A second reader agrees: doctored with another key's
   value, an unfilled buffer or a store begun 1 µs after the load's end, it fails. One more run with the same seed and length passed, with 2,337 loads.

### Once more

After a call's timer [moved from 1.95 to 1.9 s](../decisions/slack-before-two-seconds.md), an independent audit ran every layer once more, at `4a42ebe`, with the same
rules, seed, length and number of cores. A light soak test ran on four other cores for about the first half. There were 768,797 calls and transfers, 46 kills, 48 pauses,
23 drains and 68 cuts. **It exited 1**, and was not repeated. Every rule that is not named here was kept, and every doctoring was caught.

- **All 756,415 calls ended in time.** The longest took 1.925 s in Rust and 1.938 s in Python. That leaves out 2,681 whose caller was itself paused at the
  deadline: they ended within 13 ms of its waking in Rust, and 42 ms in Python.
- **`overload` and `tuned-overload` failed `refusals_come_early`**, with no faults: 1 of 306 and 9 of 391 refusals came after more than a second, the latest at 1.89 s.
  Three of them were calls that expired. So finding 1 does not need a crowded machine. In `tuned-surge` 31 of 406 were late, all but one on bad links or in outages.
  Every one was truly *not executed*. One run cannot say whether the earlier timer has a part in this.
- **`python` failed `timeouts_are_kept`**, with 1 of 8,881. A call with a timeout of 2 ms returned its right response after 62 ms, 10 ms more than the rule allows.
  The handler had answered after 1 ms. The caller's process recorded nothing for 32 ms and then for 22 ms, and no wait for a core was noted. A wait for the GIL would
  fit, but is not proved. So the change under finding 3 did not end these misses. Rust kept all 33,244 timeouts.

### On separate machines

The audit also judged, with a script of its own, the merged files of a [fault run on 17 VMs](the-first-version-at-scale.md) at `acd7e33`: 2,242,647 calls among 51 hosts, with kills,
power cuts, pauses, partitions and stepped clocks. None was corrupt or hung, and every outcome agrees with its executions. The longest took 1.977 s, but for one whose
caller was paused, which ended 5 ms after it woke. Each of the 62,233 errors overlaps a fault at or between its two hosts, or the second after a restart. Away from faults the slowest call
took 1.23 s. Those files are the lab's own account: the audit did not see the bytes, and they do not show stalls.

## The change to the Python driver

The last audit was asked whether `1fd5fd7`, which [took the driver's large buffers out of the GIL](../decisions/who-held-the-gil.md), mended a wrong test
and is as strict. It had not written that change. **Its answer to both is yes.**

- *The test was wrong.* With no Lanebreak in the process, the old statements kept another thread waiting for a median of 17 ms (the count), 19 (the assignment)
  and 6 (the joining), at 18 MB. The new ones take 1 ms. In the failed record, the 59 ms between a cancelled call of 11.7 MB and its thread's
  next sleep are exactly the late call's. No binding can return without the GIL. That run was not sampled, so its cause is likely, not proved.
- *It checks the same.* The rules, limits, seeds and random draws are unchanged. The helpers gave the same bytes as the statements that they replace at 309
  lengths, and `is_wiped` saw each of 1,227 single bytes. The load differs only by the temporary copies.
- *It catches the same.* Both drivers were run for 15 s, side by side with seed 47, over a wrapper with planted faults:

| Planted | Old driver | New driver |
|---|---|---|
| One byte written 15 ms after `call_into` returns | 206 of 210 caught | 233 of 236 |
| One byte written 80 ms after `pull_into` returns | 107 of 111 | 112 of 114 |
| The GIL held for 80 ms in a call | 54 holds, 2 timeouts broken | 60 holds, 4 broken |

A first trial on a crowded machine showed a weakness of both. The held GIL made 14 and 18 timeouts late, and all but one were put down to waiting for a core.
A probe now tests the GIL directly. The only other change to the audit since `4a42ebe` was to a comment.

## The audit at `ea77a6f`

Each layer was run once with each of two seeds, on the library of `ea77a6f` and 16 cores. Seed 47, with which an earlier version had failed, had 45 s a layer and
those cores to itself; the simulator ran on the other 16. Seed 83 was new, and had 30 s a layer on a busy machine, at times two layers at once.
Together they had 1,710,953 calls and transfers, 76 kills, 79 pauses, 98 drains and 107 cuts of one way or both. No miss had to be put down to the scheduler.

No message had a wrong byte, no call ran twice, and no outcome was false.

1. **Early refusal costs about 30% of an overloaded link.** The floods finished 55 to 79% of what the relay could have carried in 1.9 s at its mean rate, and typically 70%.
   That is [the stated price](../../docs/protocol.md#a-admission) for a receiver that does not know its link's rate. No survivor expired, and the last ended by 1.47 s.
2. **Amid faults, refusals can still be late.** With no faults the latest of 1,329 came at 0.85 s; earlier versions had about 4 in 100 late at worst. In the other layers, where no rule times them,
   44 of 742 took over a second, and up to 1.9 s. Each of those met a bad link or an outage, and was truly *not executed*.
3. **`tuned-rolling` failed with seed 47, because its rule was wrong**, and was not run again. One call of 13,897 ended *unknown* after a close. It had waited 1.82 s for the successor, as
   promised, and its handler there answered 2 ms after the timer. A second reader agreed, found the first mend too wide, and narrowed it to a call that reached
   the successor promptly and timed out in its handler. The same record then passes. A record from before endpoints announced a close failed the first mend, with 11 calls of 96.

The longest call took 1.919 s, leaving out those whose caller was itself paused at the deadline. In the floods no message waited over 137 ms for its first byte, and away from outages none waited over 140 ms for its next.
Seed 83 had been started once before, and was stopped ahead of its first layer to make way for a measurement.
The audit also read the [change to the Python driver](#the-change-to-the-python-driver) that followed an earlier failure, and found it right and as strict.

## The audit at `fe41851`

It added `tuned-named`, `lent_buffers_are_dropped` and the scenes. Six Rust layers were run for 20 s each with seed 101: 530,586 calls and transfers, and no rule broken.
Its scenes found more:

- **Fixed in `a9ce325`:** `close` did not end a call that was waiting for its name, and a transfer's lookup had no limit: one took 10 s. Each now has a scene.
- **Now documented:** `drain` does not wait for the endpoint's own calls.
- **Stands:** 700 lookups that hang can starve a good new name, until its call ends *not executed* at 1.9 s.

## The audit at `2fc0566`

Ten layers were run once, for 40 s each with the new seed 137, on 16 cores of a crowded machine: 1,094,333 calls and transfers, 53 kills, 45 pauses, 57 drains and 73 cuts.
No message had a wrong byte, no call ran twice or ended late, and no outcome was false. **`tuned-rolling` failed.**

1. **Two calls of 11,446 broke `closes_are_announced`.** Both had waited for a successor, which was listening after 1.86 s of their 1.9, and ended *unknown*. One ran, and its response of 517 KB was still arriving
   at the timer. The other's request of 33 KB left about 3 ms before the timer, and never ran. The rule was not changed. Since `4f0d638` a call with under 1/32 of its time left never leaves,
   and that layer then passed with the same seed. A response that needs longer than the time left can still be cut off.
2. **A lone response that fitted was refused**, in 6 runs of 12 of the scene [below](#three-more-changes-to-tests). Since `4c7bc98` a receiver with no stated rate waits half a second before it refuses every message.
   The scene then passed 12 runs of 12, while a caller from before the change refused in 10 of 12. That moved the limit and did not remove it: [the promises](audit-of-the-first-version.md#findings) say where it lies.

The floods finished 50 to 77% of what fitted, and typically 67%. With no faults the latest of 756 refusals came at 0.85 s; in `tuned-surge` 50 of 394 took over a second.
The `grpc` layer, which failed at `4f0d638`, passed this run. A seed fixes the faults, but not which calls are under way when one begins.

## The audit at `4f0d638`

Ten layers were run once, for 40 s each with seed 137 again: 1,108,894 calls and transfers, 54 kills, 45 pauses, 58 drains and 73 cuts.
No message had a wrong byte, no call ran twice or ended late, and no outcome was false. **`grpc` failed.**

Two calls of 87 broke `silence_is_noticed`: they ended 2.19 s after their server stopped hearing them, truthfully *unknown*. The server had answered a waiting `Pull` after 0.3 s,
and the client counted 1.9 s from then. The rule was not changed. `0c87ac4` [mended that](../decisions/grpc-streams.md#an-answer-is-older-than-it-looks), and the layer then passed with the same seed.
Only one call of that second run was caught in the same state, so the mend was also tried on 400 quiet calls. None took over 1.91 s, while with an older build 276 took over 2 s, and up to 2.6 s.

The floods finished 56 to 83% of what fitted, and typically 69%. One call reached a successor late and ended *unknown* while its handler was at work, which the rule allows.
The audit also judged a fault run on 17 VMs at `ea77a6f`: 2,242,647 calls, 69 kills and 64,976 errors, with nothing broken.

## The audit at `0c87ac4`

Ten layers were run once, for 40 s each with seed 137, on 16 cores of a shared machine: 1,093,306 calls and transfers, 53 kills, 45 pauses, 57 drains and 73 cuts.
No message had a wrong byte, no call ran twice or ended late, and no outcome was false. **`tuned-overload` failed.**

1. **One flood of 26 finished 43% of what fitted**, 3 calls of 7, and broke `most_of_what_fits_finishes`. In that flood alone, the receiver and the relay waited for a core for about 40% of the time.
   The others finished 55 to 77%. The rule was not changed. At `bc48525` the layer passed with the same seed on an idle machine, and [failed the same way](#the-audit-at-bc48525) beside busy loops.
2. **Fixed in `bbdc152`: a gRPC handler went on for up to 2.3 s after a one-way cut**, if its client could send but not hear. 296 of 400 were dropped after the promised 2 s.

With no faults the latest of 763 refusals came at 0.86 s; in `tuned-surge` 49 of 397 took over a second. It did not repeat the trials of needless refusals at `4f0d638`, in which pings for 0.65 or 0.8 s got one response
refused in 10 runs of 16, and pings for 0.3 s one of two responses in 6 of 16.

## The audit at `bc48525`

Ten layers were run once, for 40 s each with seed 137, on 32 nearly idle cores: 1,107,220 calls and transfers, 54 kills, 45 pauses, 58 drains and 73 cuts. **No rule was broken**, nor by four layers with the new seed 211
and 413,686 more. The floods finished 64 to 75% of what fitted. With no faults the latest of 690 refusals came at 0.83 s; in `tuned-surge` 45 of 341 took over a second. `late_cancels`, which it added, had only true outcomes.

An extra run of `tuned-overload` beside busy loops **broke two rules**: one flood of 13 finished 43%, and one refusal of 425 came at 1.77 s. `b0dd9d1` [followed](../decisions/room-to-slow-down.md#a-receiver-whose-cores-come-and-go).
This library already had the late end of a transfer that [the next audit found](#the-audit-at-b0dd9d1), but none of the 20 transfers that met a silence showed it.

## The audit at `b0dd9d1`

Ten layers were run once, for 40 s each with seed 137, on 16 cores beside other work: 1,102,164 calls and transfers, 53 kills, 45 pauses, 58 drains and 73 cuts.
No message had a wrong byte, no call ran twice or ended late, and no outcome was false. **`tuned` failed.**

One transfer of 24 broke `silence_is_noticed`. For 1.3 s, half of the packets of a host that was pulling 47 MB were held for up to 3 s. Then its server was muted, and the pull failed, truthfully, 2.27 s later.
It needed no load. In a separate trial 18 such pulls of 48 took over 2 s, and up to 2.28 s. So did 5 of 24 at `bc48525`, and none of 12 after a good link. The rule was not changed.
`f428694` and `70918bd` [mended it](../decisions/transfers-resume-by-hash.md#an-old-answer-is-no-sign-of-life), and later audits [tried it again](audit-of-the-first-version.md#silent-peers).

The floods finished 58 to 78% of what fitted. With no faults the latest of 748 refusals came at 0.88 s; in `tuned-surge` 50 of 383 took over a second. Each of 110,705 errors had the cause that it named.
An extra run of `tuned-overload` beside busy loops kept every rule: its 13 floods finished 57% or more, and the latest of 414 refusals came at 0.91 s.

An audit of `f428694` was begun and was interrupted before it ended; its record is lost, and nobody knows its result.

## The audit at `ec65eee`

Ten layers were run once, for 40 s each with seed 137, on 32 nearly idle cores: 1,104,671 calls and transfers, 54 kills, 45 pauses, 58 drains and 73 cuts.
No message had a wrong byte, no call ran twice or ended late, and no outcome was false. **`tuned-rolling` failed.**

Fifteen calls of 12,037 broke `closes_are_announced`. A host with six express threads was replaced after 2.6 s, and one caller seems to have been welcomed 2 ms before the successor's `bind` returned.
11 ms later, 137 calls that it had been holding ended *unknown*, with a lost session. None had run, so a safe retry was lost too. The rule judges those that began within a second of the close.
It needed no load. In [`successors`](../../lab/audit/relayed/examples/successors.rs), 64 callers each hold a call through each of 100 restarts.

| Express threads | Library | Cores | Restarts that cost a call | Calls lost, of 6,400 |
|---|---|---|---|---|
| 1 or 2 | `ec65eee` | 32 | 0 | 0 |
| 3, 4, 6 | `ec65eee` | 32 | 93, 75, 74 | 151, 104, 102 |
| 6 | `ec65eee` | 1 | 84 | 720 |
| 6 | `200650f` | 1 | 0 | 0 |
| 1, 2, 6 | `4830598` | 32 | 0 | 0 |

The rule was not changed. `200650f` [mended it](../decisions/saying-goodbye.md#a-hello-that-came-too-early), and at `4830598` all 12,971 calls kept the rule, with the same harness and seed.
An earlier attempt to audit `4830598` was cut off by a restart of the machine about when it was launched, and left no record or result.

The floods finished 60 to 76% of what fitted. With no faults the latest of 708 refusals came at 0.85 s; in `tuned-surge` 47 of 315 took over a second.
No transfer took over 1.71 s to notice a silence, but after a bad link 58 of 96 gave up in under the 1.5 s that a restart was allowed. That promise was then [narrowed, not mended](audit-of-the-first-version.md#findings).

## Three more changes to tests

The audit at `2fc0566` read these. It had written none of them.

| Commit | Change | Judgement |
|---|---|---|
| `a210a6e` | Servers that are restarted get an address of their own, after one's port was taken while it was down | Right, and as strict: only addresses change |
| `3d2d61c` | No large head may be sent again while it is only queued | Stricter: the same load and seed, the old assertion, and one more |
| `2fc0566` | The test of SIGTERM pings a millisecond apart, after its long response was once refused on a crowded machine | **Looser, and the test was not wrong.** Undone in `87738e1` |

The reason given for the last was that pings back to back overload the stated 20 Mbit/s. They do take nearly all of it while they last, but the whole load fitted.
With the signal held back for 0.3 s there were 11,000 to 37,000 pings a second. In 6 runs of 12 the response arrived, by 1.28 s of its 1.9. In the other six it was refused, after 0.14 to 0.30 s,
and each time it was the caller that counted a message shed. That caller has no stated rate, and had only seen the link at its slowest.
Pings a millisecond apart hide this: ten runs with the signal up to 0.6 s late all passed. They are also seldom in flight at the moment when the drain begins.

## The changes to tests since `0cdd403`

The audit at `4830598` read those of the library and its sockets. It had written none of them, and did not run them. **No existing test is less strict.**

| Change | Judgement |
|---|---|
| The transfers' `Gate` also holds a commit | As strict. It lets 14 pieces of at most 2 MiB through, and every older test moves 30 MB or more, so each still stops at a piece. Once open it holds nothing |
| The test of an old answer shares two small functions | As strict: the same pauses and assertion |
| New: a commit that outlasts its call, a ping that waited for the disk, and a store that never opens | Sound, but none times its limit. The second looks only for a ping under way, and the third sets its clock back |
| New: packets that arrive while sockets are being bound | Sound, but it does not check that any packet met the gap. The race that is known to remain could, rarely, fail it |
