# An audit after the first fixes

An independent review, by someone who wrote none of the library, ran [the audit](../../lab/audit/README.md) against [the promises](../../docs/promise-list.md).

**Whole and Once held, and so did every rule of streams, gRPC, transfers, the cache and Python. Ends and Moves are each broken in one scene, by bugs that were open already.**

## The runs

The first was of every scene, on the commit "Move a name on though its calls are cancelled, and know a denial in any locale":

    lab/audit/run --seed 11

It had ten cores to itself, while most of the machine's other 22 were busy. It judged 1,578,606 calls, 2,837 streams, 2,826 gRPC calls, 1,547 transfers and 41,356 cache requests,
beside 1,087,380 calls by TCP. The faults were 29 kills (2 with an empty disk, and 2 with an old one), 7 drains, 29 pauses, 49 cuts, 10 spells of loss, 2 dead paths and 6 changes of key.
Each of the 52 rules caught a doctored record. **68 promises held, 4 were broken, and 58 were not judged.**

| Scene | At 416700f | Now | Bug |
|---|---|---|---|
| `behind` | up to 598 calls failed | held | [mended](../bugs/fixed/bug-server-does-not-come-back-from-a-pause.md) |
| `heal` | 787 to 5,741 calls ended after 2 s, the latest at 2,466 ms | **P2 and P11 broken**: 150 did, the latest at 2,036 ms, and one with a timeout of 255 ms took 356 | [open then](../bugs/fixed/bug-calls-end-late-when-a-partition-heals.md) |
| `python` | `call_into` was up to 254 ms late | held | [mended](../bugs/fixed/bug-lent-buffer-came-back-late.md) |
| `suspect` | 61 to 102 calls failed fast after the server was back | held | [mended](../bugs/fixed/bug-returning-suspect-is-refused.md) |
| `loss` | 692 to 26,821 requests took over 500 ms, and at most 980 | **P5 and P21 broken, and worse**: 51,444 did, and at most 1,500 ms. None failed | [open then](../bugs/fixed/bug-loss-across-a-distance-holds-calls-back.md) |
| `burst` | up to 10,948 responses went 500 ms without a byte | held | [mended](../bugs/fixed/bug-burst-of-responses-waits-for-late-threads.md) |

The other ten scenes broke nothing. In `incast` the short calls' P99 was 8.1 and 6.1 times their unloaded median, and TCP's was higher. In `overload` 27, 26 and 26 shards finished, where 26, 19 and 27 fit.

Two shorter runs followed, in the same conditions, on "Show that heavy loss can still stall a backlog, and record the rest of the review":

| Command | Calls | Verdict |
|---|---|---|
| `lab/audit/run --seed 12 burst pulls starve overload heal loss` | 849,878 | The first four held. In `heal` 1,448 calls ended after 2 s, the latest at 2,153 ms, and 63 overran a shorter timeout. In `loss` 45,792 requests took over 500 ms, and at most 1,047 |
| `lab/audit/run --seed 11 heal` | 509,898 | 3,424 calls ended after 2 s, the latest at 2,147 ms, and 478 overran a shorter timeout |

So `heal` was much worse than in the first run, even on the same seed. Between them, the endpoint's own thread began to catch up for its runtime. But a fourth run, `lab/audit/run --seed 11 heal` on the commit just before that change, had 864 and 28. It was stopped once it had played, and judged with `--judge`. The runs vary too much to blame the change, and show no gain from it.

## Later runs

Another independent review ran `heal` on seeds 31 to 34, each with catching up on and off, on "Show a pause that ends a new long call on a long path, as an expected failure".
Seven of the eight runs broke P2 and P11, and none broke anything else. [The figures](../bugs/fixed/bug-calls-end-late-when-a-partition-heals.md) show no harm from the change.

It then ran every scene on "List every open bug in the README, and what has changed in the changelog", again on ten cores of a busy machine:

    lab/audit/run --seed 21

That judged 1,566,808 calls, 2,824 streams, 2,806 gRPC calls, 1,339 transfers and 38,501 cache requests, beside 1,082,932 calls by TCP.
The faults were 34 kills (3 with an empty disk, and 3 with an old one), 8 drains, 32 pauses, 44 cuts, 10 spells of loss, 2 dead paths and 6 changes of key.
Each of the 51 rules that judged anything caught a doctored record. **67 promises held, 4 were broken, and 59 were not judged**: those below, and P4 (Fast).

| Scene | Verdict | Bug |
|---|---|---|
| `heal` | **P2 and P11 broken**: 2,325 calls ended after 2 s, the latest at 2,170 ms, and 37 overran a shorter timeout | [open](../bugs/fixed/bug-calls-end-late-when-a-partition-heals.md) |
| `loss` | **P5 and P21 broken**: 1,798 requests took over 500 ms, and at most 719. None failed | [open then](../bugs/fixed/bug-loss-across-a-distance-holds-calls-back.md) |

The other fourteen scenes broke nothing. But in `suspect` 96 calls outlasted their timer by over 100 ms, and by up to 311, while sleeping threads were on time. The rules did not count them against the library, and they were not traced.

After the fix for `loss`, on "Take the loss across a distance off the known issues", that scene alone held on seed 21, once: none of 261,036 calls failed or took too long.

`lab/blackbox/run.py --seconds 20 --seed 211` was started for `rust` and for `tuned`. The review's own limit of 38 s stopped each before it printed anything. Run again side by side, on five cores each and on that same commit, `rust` passed, and `tuned` **broke `no_needless_errors` once** in 102,193 calls: a request of 14 MB ended `NotExecuted(Overloaded)` after 1.865 s. Throughout that call every host and the relay were waiting for cores, and three transfers to the same host took 2.5 to 3.7 s. No TCP ran beside it, so whether it fitted is not known. If it did, it is of the kind of [an open bug](../bugs/open/bug-steady-pushes-collapse-a-busy-receiver.md). Its other rules held, and the limit of 58 s stopped it after it had printed them.

## What this does not show

One seed does not show a cure: `behind`, `python` and `burst` each passed on some seed at 416700f. Whether a fix or the busy machine made `loss` worse was not traced.

Not judged: P7, P9, P24 to P27, P31 to P34, P37, P44, P51, P58, P62, P66, P70, P74 to P76, P84, P86, P90, P93 to P103, P106 to P120, and P122 to P130. No other layer of `lab/blackbox` was run.
No scene has floods of pages, which [still fail on real processes](../bugs/fixed/bug-a-backlog-of-pages-feeds-itself.md).

## `loss` on three fresh seeds

A further independent review checked [the fix for `loss`](../bugs/fixed/bug-loss-across-a-distance-holds-calls-back.md) on "Keep some of a full session's room for short calls", with ten cores of a shared machine. It made no other runs.

| Command | Calls | Verdict |
|---|---|---|
| `lab/audit/run --seed 31 loss burst behind` | 262,332 in `loss`, 24,000 in `burst` and 25,595 in `behind` | held |
| `lab/audit/run --seed 32 loss` | 264,924 | held |
| `lab/audit/run --seed 33 loss` | 261,612 | held |

Every call succeeded. In each run 15 promises held, P5 and P21 among them, none was broken, and 115 were not judged.

## Every scene on 2ef0228

    lab/audit/run --seed 41

This run was made by an author of some of the fixes. Of 1,578,128 calls, it found **69 promises held, 3 broken, and 58 not judged**. In `heal`, 274 calls ended after 2 s, and 5 overran a shorter timeout (P2 and P11).
In `calls`, one hedged call ended *unknown* though its backup was well (P35), which was [a new bug](../bugs/fixed/bug-a-pause-lost-a-backups-error.md).
