# An audit of the new core

[The audit](../../lab/audit/README.md) ran once, with new seeds, on a machine that also ran builds and tests for some of the time. An independent review read its verdicts, and the code of folders. That review ran no scene itself.

**This audit is incomplete.** In the scenes that were judged, no data was lost, no answer was wrong and no process crashed.

| Command | Commit | Judged here |
|---|---|---|
| `lab/audit/run --seed 7311` | 7ca7af1e | All 20 scenes, of which 17 held, with 1,856,608 calls. Of its 78 promises, P5, P21 and P22 were broken. [Two earlier runs were cut short](the-new-core-beside-the-first-release.md#the-audit) |
| `lab/audit/programs/run --seed 7312` | f0061e73 | All 19 scenes, which held |
| `lab/audit/relayed/run --seed 7313` | f0061e73 | 9 of 12 layers, of which 3 held. Its folder was moved during `python`, so that layer, `grpc` and `cache` have no verdict |

| | Verdict |
|---|---|
| Whole, Once | Held where judged |
| Ends | Held, also in `suspect`, which broke it in [the last audit](audit-of-wire-version-3.md) |
| Fast | Not judged, since TCP's own P99 was over 3 ms before the flood. Lanebreak's in the flood was 4.0 and 4.6 times its unloaded median |
| Moves | **Broken**, by needless errors, by short calls that waited, and by floods. No long message stalled |

## What was broken

| Promises | What happened | In the last audit |
|---|---|---|
| P5, P22 | 979 calls failed needlessly: 181 of 135,447 in `rust`, 318 of 125,443 in `paths` and 480 of 123,754 in `tuned-named` | Two calls, which ended as expired |
| P5, P21, P22 | In `behind`, 2,588 of 26,066 calls failed, and 4,130 requests took over 500 ms | |
| P5, P21 | Short requests to healthy peers took 0.55 to 1.2 s: 27 in `streams` and 2 in `calls` | |
| P23 | Floods finished under 85% of what fitted: 7 of 10 in `overload`, 5 in `stated-overload` and 4 in `tuned-overload` | 4, 3 and 9 |

All but the floods are in the express lane. These accounts come from the records alone.

| Scene | Fault | What the record shows |
|---|---|---|
| `rust`, `paths`, `tuned-named` | For 2.6 s, half of one host's packets are held for 0 to 3 s | Four bursts, each in the hold's last second or within 0.5 s after it. Every error is a caller's own shedding. In three bursts the held host is the caller. In the fourth a healthy caller sheds 137 calls, of which 75 are for healthy peers. No caller waited over 0.21 s for a core |
| `behind` | A server of one core, with a handler of 400 us and 1,860 calls a second, is paused for 0.8 s | Afterwards it runs about 1,670 calls a second, where TCP's twin runs 2,220. So the backlog grows until calls expire. Only four runs were wasted, and the core was not taken away |
| `streams` | One host goes deaf during 2% of loss | For 0.74 s, a caller's requests reach none of its three healthy peers. A second caller does the same |
| `calls` | One host is cut off and another dead, during 2% of loss | Four requests of one step to a healthy peer arrive together after 1,194 ms, while later ones to it take under 240 ms |

## New promises that no scene covers

P164 and P165 (services), P180 to P184 (roles and the admin port), P185 to P187 (folders), P200 and P201 (the bulk data path), P220 to P223 (sessions), and P230 and P231 (the driver).
[The list](../../docs/promise-list.md) names the project's own tests of them.

## Folders

These come from reading `crates/transfer/src/folders` at a59082eb. **None has been reproduced, and none has a test or a bug entry.**

1. **A partial folder can be committed** (P185). `Draft::commit` does not look at the draft again after `sync` has opened its files. A file that is deleted from the draft during a long sync is missing from the folder, and the copy succeeds.
   The guide says that a draft is safe to delete. A check of its shape just before the rename would narrow that window, but not close it.
2. **A push follows links to anywhere on the sender** (P187, as it is worded). Its tree's root is `/`, so a link in the folder to a private file uploads that file.
3. **An old draft can keep a disk full.** `Draft::open` copies from another version's draft before it discards that draft, and returns on the first failed write. If the disk cannot hold the common blocks twice, every retry fails, though the folder alone would fit.
4. **A pull does not always keep to the folder that a link led to.** Each attempt lists the name anew, so after a restart of the source it follows a switched `latest`. The result is still one whole version.
5. **Two copies of different versions to one name can both fail**, since each may discard the other's draft while it is in use.
