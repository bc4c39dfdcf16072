# The third searches and fixes after 44806875

Independent reviews searched 8d487d07, and others attacked the fixes. Each find was shown on real processes, with a control.

| Finds | Part | How many | Made by these fixes |
|---|---|---|---|
| ledger | The core, and a record against each promise | 5 | |
| engines | Connectors on real engines, and clients | 10 | |
| keeper | The operator's tools | 17 | |
| volumes | Fixes to transfers | 14 | 7 |
| threads | Fixes to streams, hedges, roles and tenures | 7 | 7 |
| tokens | Fixes to the cache and the connectors | 3 | 0 |
| lanes | Fixes to the two lanes | 5 | 3 |
| rests | The second fixes to streams. It had little time, and saw its find once | 1 | 1 |

ledger's seven records had about 757,000 operations, with no wrong byte, second run or hang. Their only false outcomes were ledger-2. The machine was too busy for it to judge most promises of time.
These searches did not run SGLang, NFS, SMB, or a backup and its restore.

## The audit

Each scene had four cores of a busy machine, so the library's loads were scaled down. The part `relayed` was not run.

| Code and seed | Scenes | Broken rules |
|---|---|---|
| 8d487d07, 9701 | All of `programs` | `pages.needless`: 53 steps of 150 had pages refused (P22). Not traced, and it held in a later run |
| 8d487d07, 9701 | All of `library` | In `marks`, [a session kept its marks](../bugs/fixed/bug-marks-were-never-given-up-after-an-outage.md), and one rerun of two had a wait of 592 ms. In `mtu`, 11 requests waited up to 813 ms. In `crash`, 18 calls ended up to 134 ms late by `ends.beside` (P2). Only the first was traced. In one later run on four busy cores, `crash` and `mtu` held, and 14 requests of `marks` waited 513 ms. On the virtual network, 3 ms of jitter makes either kind of hop cost about 830 ms, since a sign of congestion puts off path tests for 800 ms (`MAX_EXPLAINED`). `quiet.packets` (P221) |
| a238004d, 9702 | `transfers`, `heal`, `heirs`, `trees`, `chores`, `tampering`, `outages`, `movers` | `quiet.packets` |

## Real engines

`check_lmcache.py`, and the checks `weights` and `trained` of `check_vllm.py`, passed with the connectors of c1f8b979.

## Tests that changed

| Test | Verdict of a review |
|---|---|
| The live log's, in the transfers' `logs.rs` | **Weaker.** It is an expected failure, and has lost its pull. Two others went with the rule that they demanded |
| `of_two_pushes_that_reach_one_file_by_two_names` | **Weaker.** It has lost its store that wraps a folder |
| `test_an_update_that_a_tagged_engine_was_told_of_counts_once` | Narrower, and justified |
| `a_name_does_not_take_the_role_of_a_service_that_has_been_scaled_to_zero`, deleted | Justified: its server was the member itself |
| The simulator's snapshot | `chaos` has 440 errors for 435, and `relapse` 34 for 17. Neither was traced |
| Those of Go, the cache, the forks and the express lane | As strict or stricter |

No review has seen the changes to the bulk lane, the later ones to pushes, or the second fixes to transfers.
Nor has one seen that `marks_alone_make_no_megabyte_late` became [an expected failure](../bugs/open/bug-marks-amid-jitter-make-a-megabyte-late.md).

## What the fixes so far cost calls

44806875 and e2a055f3 ran in turn, three times each, [as before](what-the-first-fixes-cost-calls.md). No call of the main job failed. The host disturbed 44806875's first run.

| | 44806875 | e2a055f3 |
|---|---|---|
| A step's P99 in the flood, ms | 3.17, 1.25, 1.32 | 1.75, 1.35, 1.44 |
| Goodput meanwhile, Gbit/s | 8.97, 9.08, 9.13 | 8.86, 9.00, 9.12 |
| Thousand calls a second, one polling thread | 95, 133, 118 | 113, 90, 86 |
| The same, four polling threads | 371, 475, 437 | 251, 275, 296 |
| The same, Tokio on all cores | 443, 699, 625 | 240, 248, 241 |
