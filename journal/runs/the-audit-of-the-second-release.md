# The audit of the second release

An independent review, which wrote none of the product, ran [the whole audit](../../lab/audit/README.md) with a seed that had not been used. [It had first checked the audit itself](a-check-of-the-audit.md).

| Commit | Command | Calls | Kills, pauses, cuts, drains |
|---|---|---|---|
| e73bcd7c | `taskset -c 0-27 lab/audit/run --seed 9641` | 3.4 million | 157, 117, 107, 117 |

Its 66 scenes take ten minutes on a shared 32-core VM.

## The verdicts

**Whole and Once held.** No data was lost, no answer was wrong, no process crashed, and no call hung.

| e73bcd7c | Count | [Promises](../../docs/promise-list.md) |
|---|---|---|
| Held | 151 | P1, P3, P6 to P10, P12, P13, P15 to P20, P22, P24, P25, P29 to P33, P35 to P101, P103 to P105, P108, P113, P116 to P118, P120 to P126, P128, P129, P131 to P134, P136 to P138, P140, P142 to P148, P152, P153, P160 to P165, P180 to P187, P200, P201, P210, P211, P220 to P224, P230, P231, P250, P270 |
| **Broken** | 11 | P2, P4, P5, P11, P14, P21, P23, P28, P135, P252, P253 |
| Not judged | 28 | P26, P27, P34, P102, P106, P107, P109 to P112, P114, P115, P119, P127, P130, P139, P141, P149 to P151, P154, P155, P202, P251, P254 to P257 |

"Held" means that no rule complained, and some rules reach only a part of their promise. [Other tests](../../lab/audit/other-tests.md) cover the rest, and the promises that were not judged. None covers P111.

## What was broken at e73bcd7c

| Promises | Scene | What happened | Bug |
|---|---|---|---|
| P2, P11, P14, P252, P253 | `languages` | A Go host woke from a pause of 1.7 s. 199 overdue calls then ended up to 206 ms later than its controls excuse, and one handler was stopped late. No call in Rust, C or Python was late | [Open](../bugs/open/bug-a-go-call-waits-for-a-round-of-a-busy-scheduler.md) |
| P4 | `gather` | Calls to the flooded host had a P99 of 13.1 times their unloaded median. TCP's beside them were as slow, and the port dropped nothing | [Open](../bugs/open/bug-an-incast-misses-fast.md) |
| P23 | The relay's three floods | 24 of 30 finished under 85% of what the relay had gauged. `library/overload`, whose port has a fixed rate, held | [Open](../bugs/open/bug-an-overloaded-receiver-finishes-less-than-fits.md) |
| P28 | `heirs` | 338 calls ended unknown after crashes that lost the watermarks. **694d3396 repeated the handshake there** | [Open](../bugs/open/bug-a-successor-without-watermarks-costs-a-call.md) |
| P135 | `cases` | A session to a loopback address did not grow | [Open](../bugs/open/bug-loopback-gets-no-jumbo-frames.md) |
| P5, P21 | `tuned-named` | The relay saw a gap of 1.57 s in one response. But that response had arrived whole, and its call had succeeded, before the gap. It was sent again, probably for a packet that the relay had held | None: the rule cannot tell a second copy from a stall. It was left as it is |

## Fast

The P99 in the flood, over the unloaded median, for calls from and to the flooded host. The promise is under 10.

| Scene | e73bcd7c |
|---|---|
| `incast` | 4.7, 5.9 |
| `gather` | 8.0, **13.1** |
| `fifo`, with no priorities | 8.7, 7.6 |

To see whether that miss was a regression, `gather` was then played alone, three times in turn with d6b6849f. Calls to the host had 4.9, 3.5 and 5.2, for 3.7, 5.1 and 6.0. The miss stands.

## Mended since the earlier audits

- `behind` held, and no call was shed or refused needlessly. Seed 9417, which had [717 such sheds](the-first-whole-audit.md#what-was-broken), had none in those three scenes at 1bdbee73.
- `fifo` had a P99 of [up to 172 ms](a-check-of-the-audit.md#fast). Each new sender's base round trip was measured behind the receiver's own queue, so the target rose until the port was full.
- An idle endpoint no longer wakes every 5 s (P116), and its buffers go back on time (P117).

## The planted bugs

A test caught each of the 62 in `lab/planted` at ee8bb96f. Eleven of them were tried again after the last changes to the short calls' windows, and were caught. These runs stopped at the first failing test, and left out the swarm.
