# The fourth searches and fixes after 44806875

Independent reviews searched d84114cc. Each find was shown on real processes, with a control.

| Finds | Part | How many | Mended |
|---|---|---|---|
| tally | The core, and a record against the promises | 2 | 1 |
| bridges | Clients and connectors | 7 | 0 |
| steward | The operator's tools | 3 | 1, and 1 for files only |
| sexton | The fixes, at a46a6dae, with only two minutes of tests | 0 | |

tally's 1.3 million Rust calls kept P1, P3 and P15 to P17 under faults, and 156,000 Python calls gave no wrong result.
These searches did not run C, tonic, SGLang, NFS, SMB or crowds of pullers.

Every bug is [mended](../bugs/fixed), [open with an expected failure](../bugs/open), or open without one. Its entry says what was tried, if anything.

## The audit

Both runs shared their cores with other work. Neither broke a rule on bytes, outcomes or second runs. None of the breaches below was traced.

| Code, seed and parts | Promises | Broken |
|---|---|---|
| d84114cc, 9801, `relayed` | 18 held, 6 broken | P5 and P21: 2 gaps. P22: 4 calls of over 24 MB failed. P23: 24 floods of 30. P31: 1 call ended *unknown* after a close. P65: 1 pause was noticed 0.5 s late |
| a46a6dae, 9802, `library` and `programs` | 150 held, 9 broken, 31 not judged | P2, P11, P252 and P253, in `languages`: 2 calls of 97,051 outlasted 2 s, and 1 of 21,937 its timeout. P5, P21 and P136: 325 requests waited in `busy` and `marks`. P25: `shed.whole`, 529 of 1,669. P221 |

## The reproductions of 44806875's bugs

At d84114cc, 107 of 119 held. stress-1 held in ten runs of ten.
drafts-9, field-3, grpc-7, layers-4, record-4, record-7 and stress-2 still show.
operator-6, operator-11, operator-12, clients-14 and grpc-15 fail as written. [Adapted copies](the-first-searches-and-fixes.md#reproductions-that-needed-a-change) held earlier, and were not run again.

## Tests that changed

[A later check](the-check-of-the-weaker-tests.md) has a verdict on each weaker one.

| Test | Verdict of a review |
|---|---|
| `a_pull_goes_on_from_a_replica_however_often_it_is_resumed` | **Weaker**: an expected failure |
| `a_pull_finds_a_file_that_a_stopped_commit_has_moved_out_of_its_way` | **Weaker**: it covers only a slow commit |
| `marks_alone_make_no_megabyte_late`, `lines_that_are_added_once_make_a_new_version`, and the snapshot's `relapse` | **Weaker** than at 8d487d07, and not restored |
| The live log's pull | Restored. It failed once, since the server may refuse the folder before the puller gives up. Its mark now takes either error. No review has seen that |

## Costs

[The costs in speed](the-third-searches-and-fixes.md#what-the-fixes-so-far-cost-calls) were not measured again. [The changelog](../../CHANGELOG.md) has those in availability and format.

## Not run

The programs of 44806875's guides, to a verdict. The scoreboard of short calls, `figures control`, the planted bugs, `scripts/check-closes`, a third seed of the audit, and a GPU.
