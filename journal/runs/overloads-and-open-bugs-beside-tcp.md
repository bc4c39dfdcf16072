# Overloads and open bugs beside TCP

All runs are of d6b6849f, on an idle AMD EPYC VM of 32 cores.

## `relapse` and `thrice` on real processes

`lanebreak figures relapse thrice --quick --runs 3`.

| | Must | Lanebreak | `tcp-dscp` |
|---|---|---|---|
| `relapse`: failed, of 1,581,048 | | 0 | 14,607 |
| ...back in, s | 1 | 0.8, 0.9, 0.8 | never |
| `thrice`: back in, s | 1 | 0.1, 0, 0 | 1.4, 0.6, 0.6 |
| ...to whole steps, % | 80 | 90.5, 90.6, 90.9 | 72.7, 55.6, 56.5 |
| ...failed, of 2,493,360 | | 1,268,485 | 386,858 |

We fail more calls in `thrice`, since a step is shed whole. Two of our three runs of it broke a promise. Their reports were not kept, but in simulation it is Moves, by [a stall of 769 ms](../bugs/open/bug-lost-call-waits-for-its-retry.md).
Two runs of `relapse` over each transport, and TCP's three of `thrice`, warned that the machine fell behind.

## Do the open bugs' loads fit?

`lanebreak fits`, on what each bug's test left in `$FAILED_LOADS`. One run each.

| Bug | Load | Lanebreak, simulated | Kernel TCP | Fits |
|---|---|---|---|---|
| [The shrunk relapse](../bugs/open/bug-a-shrunk-relapse-sheds-steps.md) | 26,508 calls | 17 fail | 10,058 fail | No |
| [Rare jitter](../bugs/open/bug-rare-loss-or-jitter-shuts-the-shared-window.md) | 350 ms each way, 14,000 calls | 97 fail | 3,040 take over 1.2 s | No |
| [A burst](../bugs/open/bug-burst-of-short-messages-waits.md) | 14,000 calls, three seeds | Stalls of 820 ms | The slowest takes 720 ms | Yes |
| [A lost call](../bugs/open/bug-lost-call-waits-for-its-retry.md) | `overload-deep-5`, 489,444 calls | 370,518 fail | 252,592 fail, and 207,656 are late | No |
| ... | `shallow-400`, `deep-400` | Stalls of 0.6 s | 18,603 and 28,830 fail | Not shown: the machine fell far behind |

[A path that narrows and lengthens](../bugs/fixed/bug-a-path-that-narrows-and-lengthens-sheds-calls.md) and [bursts that run into each other](../bugs/fixed/bug-bursts-that-run-into-each-other-are-refused.md) were not run.
A workload cannot express their changing MTU or their short timeouts.
