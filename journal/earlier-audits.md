# The first two audits

[The promises](../docs/promises.md) has the latest audit. This is what the two before it found, at `065bf52` and `b772d35`, as they
wrote it then. "Rule 9" is `no_needless_errors`.

## Findings

The first four are from the first audit, at `065bf52`.

1. **Fixed: a Tokio handler outlived its deadline** by up to half a second if its caller was dead or cut off, in 25 of 298 cases.
   Now none of 431 hanging handlers was late, and those of calls with short timeouts were held to 50 ms.
2. **Stands in part: refusal is not always early.** Of 600 calls, 360 finished and 240 were *not executed*. None ended *unknown*, as two had
   before. The median refusal came after 0.11 s, but 39 came after 0.25 s and 20 after more than a second. Four calls were never refused, and
   expired at their deadline. The documents give no figure for "early"; the rule allows a second. The relay's rate varies with the machine's load.
   The receiver has [changed since](a-last-look.md). In its author's runs none of 268 refusals was late on an idle machine, and 6 of 574 on a crowded one.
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
