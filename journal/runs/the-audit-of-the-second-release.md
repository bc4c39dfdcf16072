# The audit of the second release

An independent review, which wrote none of the product, ran [the whole audit](../../lab/audit/README.md) twice, on seeds that had not been used. [It had first checked the audit itself](a-check-of-the-audit.md).

| Commit | Command | Calls | Kills, pauses, cuts, drains |
|---|---|---|---|
| e73bcd7c | `taskset -c 0-27 lab/audit/run --seed 9641` | 3.4 million | 157, 117, 107, 117 |
| 4369d5ff | `taskset -c 0-31 lab/audit/run --seed 9787` | 3.4 million | 165, 125, 108, 121 |

Its 66 scenes take nine or ten minutes on a shared 32-core VM. One more mend of the bulk lane's base round trip came after 4369d5ff, and is in neither run.

## The verdicts

**Whole and Once held in both.** No data was lost, no answer was wrong, no process crashed, and no call hung.
**Fast was broken in both, and Moves in the second.** Ends was broken for Go in the first, and that is not mended.

| e73bcd7c | 4369d5ff | Count | [Promises](../../docs/promise-list.md) |
|---|---|---|---|
| Held | Held | 150 | P1, P3, P6 to P10, P12, P13, P15 to P20, P22, P24, P25, P29 to P33, P35 to P101, P103 to P105, P108, P113, P116 to P118, P120 to P126, P128, P129, P131 to P134, P137, P138, P140, P142 to P148, P152, P153, P160 to P165, P180 to P187, P200, P201, P210, P211, P220 to P224, P230, P231, P250, P270 |
| **Broken** | Held | 5 | P2, P11, P14, P252, P253 |
| Held | **Broken** | 1 | P136 |
| **Broken** | **Broken** | 6 | P4, P5, P21, P23, P28, P135 |
| Not judged | Not judged | 28 | P26, P27, P34, P102, P106, P107, P109 to P112, P114, P115, P119, P127, P130, P139, P141, P149 to P151, P154, P155, P202, P251, P254 to P257 |

"Held" means that no rule complained, and some rules reach only a part of their promise. [Other tests](../../lab/audit/other-tests.md) cover the rest, and the promises that were not judged. None covers P111.

## What was broken at e73bcd7c

| Promises | Scene | What happened | Bug |
|---|---|---|---|
| P2, P11, P14, P252, P253 | `languages` | A Go host woke from a pause of 1.7 s. 199 overdue calls then ended up to 206 ms later than its controls excuse, and one handler was stopped late. No call in Rust, C or Python was late | [Open](../bugs/open/bug-a-go-call-waits-for-a-round-of-a-busy-scheduler.md) |
| P4 | `gather` | Calls to the flooded host had a P99 of 13.1 times their unloaded median. TCP's beside them were as slow, and the port dropped nothing | [Open](../bugs/open/bug-an-incast-misses-fast.md) |
| P23 | The relay's three floods | 24 of 30 finished under 85% of what the relay had gauged. `library/overload`, whose port has a fixed rate, held | [Open](../bugs/open/bug-an-overloaded-receiver-finishes-less-than-fits.md) |
| P28 | `heirs` | 338 calls ended unknown after crashes that lost the watermarks. **694d3396 repeated the handshake there** | [Open](../bugs/open/bug-a-successor-without-watermarks-costs-a-call.md) |
| P135 | `cases` | A session to a loopback address did not grow | [Open](../bugs/fixed/bug-loopback-gets-no-jumbo-frames.md) |
| P5, P21 | `tuned-named` | The relay saw a gap of 1.57 s in one response. But that response had arrived whole, and its call had succeeded, before the gap. It was sent again, probably for a packet that the relay had held | None: the rule cannot tell a second copy from a stall. It was left as it is |

## What was broken at 4369d5ff

| Promises | Scene | What happened | Bug |
|---|---|---|---|
| P4 | `incast`, `gather`, `fifo` | The P99 was 1.9 to 2.3 ms, or 10.0 to 17.7 times the unloaded median. TCP's calls beside them took 1.9 to 2.4 ms. Other scenes had the rest of the machine. It was not traced | [Open](../bugs/open/bug-an-incast-misses-fast.md) |
| P5, P21, P136 | `marks` | 37 requests of one caller waited for up to 608 ms as a hop began to drop DSCP. None failed. Another of its peers was draining or gone | Probably [this one](../bugs/fixed/bug-a-silent-peer-hides-a-black-hole.md), but it was not traced, and no test has dropped marks |
| P23 | The relay's three floods | 17 of 30 finished under 85% | As above |
| P28 | `heirs` | 98 calls ended unknown | As above |
| P135 | `cases` | The same | As above |

`behind` held in both runs, **but it is not mended**: it broke P5 and P21 in [three of four other runs](../decisions/windows-that-stay-shut.md#on-real-processes), at ebbfb831. Only that scene shows it.

## Fast

The P99 in the flood, over the unloaded median, for calls from and to the flooded host. The promise is under 10.

| Scene | e73bcd7c | 4369d5ff |
|---|---|---|
| `incast` | 4.7, 5.9 | **17.2, 17.7** |
| `gather` | 8.0, **13.1** | **12.6, 12.7** |
| `fifo`, with no priorities | 8.7, 7.6 | **10.6, 10.0** |

To see whether the first miss was a regression, `gather` was then played alone, three times in turn with d6b6849f. Calls to the host had 4.9, 3.5 and 5.2, for 3.7, 5.1 and 6.0.
Played alone at 4369d5ff, with seed 9788, the three scenes had 7.2 and 8.5, 11.2 and 12.2, and 8.6 and 8.4. The misses stand.

## Mended since the earlier audits

- No call was shed or refused needlessly. Seed 9417, which had [717 such sheds](the-first-whole-audit.md#what-was-broken), had none in those three scenes at 1bdbee73.
- `fifo` had a P99 of [up to 172 ms](a-check-of-the-audit.md#fast). Each new sender's base round trip was measured behind the receiver's own queue, so the target rose until the port was full.
- An idle endpoint no longer wakes every 5 s (P116), and its buffers go back on time (P117).

## The planted bugs

A test caught each of the 62 in `lab/planted` at ee8bb96f. Eleven of them were tried again after the last changes to the short calls' windows, and were caught. These runs stopped at the first failing test, and left out the swarm.
The audit caught the 12 of its own 16 that were tried. The four of the relay's floods were not tried.
