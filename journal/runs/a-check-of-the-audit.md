# A check of the audit

A second independent review checked the audit's own corrections, judged its run at 0d733598, and gave it scenes for promises that it did not judge.

## The five corrections

The audit's author had [changed five things after failures](../decisions/one-audit.md#mistakes-in-the-new-scenes). All five scenes had been wrong, but two replacements were less strict than they had to be.

| Correction | Why the scene was wrong | As strict? |
|---|---|---|
| The C host's time outside `lb_poll` was excused | Its two pollers compared megabytes while completions waited | **No. Undone.** That time includes `lb_respond`, `lb_fail` and `lb_results_free`, so a library that blocked there excused itself |
| Only the express lane's wakings were counted | The key file's thread has to wake, for P122 | **No. Widened** to every thread but that one |
| A host has half a second before a drain | The signal met `taskset` or a program with no handler yet | Yes. No plan drains a host sooner than 1.5 s after its start |
| A push runs on while its files are rewritten | A stopped sender's lease holds the writer, as the guide says | Yes. In both recorded runs the rewrite met the push, which failed as changed |
| A pull need not make missing parents | No guide promises that | Yes. It now also checks the error's text |

On seed 9417 the C host's excuse hid 134 late ends and two late handlers, beside the 42 late ends that were reported. On seed 9533 it hid none.
The host now has 32 pollers, dates a completion by the return of `lb_poll`, and has no excuse but its sleeping threads. Seed 9417 then had no late end at d6b6849f, in one run.

The wider count of wakings found at once that a bulk thread of an idle endpoint woke every 5 s, against P116.

The rule `handler.start` also trusted the deadline that the library told the handler. It now takes the caller's, if that is sooner.

## The run at 0d733598

    taskset -c 0-21 lab/audit/run --seed 9533

It had 3.3 million calls, 165 kills, 121 pauses, 112 cuts and 77 drains. **Whole, Ends and Once held, and Moves was broken.** In all, 136 promises held, 4 were broken and 47 were not judged.
Fast was among those, because TCP's calls were slow before the flood. In the flood, the P99 was 3.3 and 3.4 times the unloaded median, which today's rule passes.

| Promises | Scene | What happened | Bug |
|---|---|---|---|
| P5, P21 | `behind` | 107 requests waited over 500 ms, while TCP's took under 100 | [Known](../bugs/fixed/bug-calls-are-overtaken-while-a-server-catches-up.md) |
| P5, P21 | `busy` | One request waited 952 ms. TCP's took 99 | Not traced |
| P23 | The relay's three floods | 21 of 30 finished under 85% of what fitted, five of them at a receiver with a stated rate | [Known](../bugs/open/bug-an-overloaded-receiver-finishes-less-than-fits.md), but for those five |
| P28 | `heirs` | 259 calls ended unknown, though they began over a second after their server was back | [Known](../bugs/open/bug-a-successor-without-watermarks-costs-a-call.md) |

In those floods the relay carried 66 to 104% of the lower of its two gauges, and no flood spent much more than one shard on messages that did not finish.

**P28 is a regression, and `heirs` is within its conditions.** The promise has none, in the list or in the guide of 694d3396. That release's only exception was a congested caller, which it listed as a bug.
These callers were nearly idle, and 694d3396 would have repeated their handshakes. A host loses its watermarks at every reboot, so deleting them is a fair fault.

## Fast

The rule gave no verdict if TCP's P99 before the flood was over 1 ms. Idle cores wake slowly, so that P99 was often worse than the flood's, and five verdicts of six were withheld.

| Rule | Outcome |
|---|---|
| Always judge | With other programs on the machine, the software switch stood still for 6 to 22% of the floods. TCP's calls and ours then both took 8 to 28 ms, also at 694d3396 |
| Leave out the calls that met a stall | Their P99 was still 4 to 7 ms, since a stall leaves a queue behind it |
| **Judge unless the switch stood still for 0.5% of the floods, and TCP's calls were at least half as slow** | Chosen. A pass needs no control, but its limit may not be over 5 ms |

The planted bug `invert-the-priorities` breaks the rule, with a P99 of 0.47 s.

`gather` and `fifo` are new: the same incast as responses, and without priorities. **`fifo` found a regression.** Four runs in turn, calls to the flooded host:

| | P99, ms | Packets that the port dropped |
|---|---|---|
| 694d3396 | 2.7, 9.7, 3.3, 4.1 | 0, 2,429, 0, 56 |
| d6b6849f | 9.0, 160, 99, 172 | 829, 4,616, 3,560, 4,491 |

The switch stood still for 0.02 to 1.6% of those floods. The unloaded median was about 0.2 ms, so both commits miss Fast without priorities.

## New scenes

`quarters` was written from the guide to services, without reading the scene of their author. Four of sixteen members restart at once, in nine waves, and no call failed for it at d6b6849f.
It catches the planted bugs `give-up-at-a-drain` and `resend-an-unknown-call`.
`shed` and `cases` judge promises that had only the project's own tests. [Other tests](../../lab/audit/other-tests.md) hold what no scene reaches.

These were changed after a failure, and another review has checked them and the rule for Fast. No limit changed.

| Scene | Mistake | Evidence | Now |
|---|---|---|---|
| `quarters` | A new member's handlers each read 64 MB of test data, so calls timed out | The record showed handlers of up to 1.37 s | They compute their bytes, and take 0.2 s at most |
| `cases` | A process gave up root before it had opened its record | The harness raised `PermissionError` | It opens the record first |

That review rejected a third change, which was undone. `cases` had stopped expecting jumbo frames to a loopback address, where the library keeps to 1,500 bytes on purpose. But P135 has no such exception, so it is [a bug](../bugs/fixed/bug-loopback-gets-no-jumbo-frames.md).

## Tests that reviews had called less strict

| Test | Finding |
|---|---|
| `a_child_that_was_forked_while_a_transfer_began_…` | As strict. It holds the lock that a transfer now takes, and fails if endpoints share that again |
| `a_call_ends_as_overloaded_if_no_other_member_is_left` | Restored. It counts both calls' tries |
| `it_doubles_until_a_cut_…` | Restored, by `a_large_window_grows_by_three_percent_a_round_trip` |
| `a_pressed_hosts_own_absences_…` | Weaker, since its rule was deleted. The three simulated loads of that rule are unchanged, and pass |
| `short_calls_stay_fast_in_an_incast_at_plain_hosts`, `a_sender_with_jitter_keeps_moving_…` | **Not restored** at d6b6849f: each put its original case in one expected failure with others. Each original case now stands alone |

## Tests that changed after d6b6849f

Every changed or deleted test was read. One was less strict: `sixty_receivers_…` had come to ask for its aims on only half of 48 seeds, where the old code did better. The code was then mended, and the test restored.
The list of promises was regrouped. Its 187 lines kept their words, and three were added.
