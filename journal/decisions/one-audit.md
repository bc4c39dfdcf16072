# One audit, with scenes for the new promises

## The problem

[The audit](../../lab/audit/README.md) was three programs, of 17, 8 and over 15 minutes. Each played its scenes in turn and gave its own verdicts, and the first judged nothing until its last scene had ended.
Twice it ended too late for anything to be mended. [Eighteen new promises](../runs/an-audit-of-the-new-core.md#new-promises-that-no-scene-covers) had no scene.

## Options

| | Outcome |
|---|---|
| One harness and one record for all scenes | Not built. The parts excuse different things: a twin over TCP, a sleeping thread, and the kernel's count of waiting. Any one of these for all would have loosened some rule |
| The three programs at once, on fixed cores | Not built. It would take as long as the first, 17 minutes before its new scenes |
| **Each scene is a job, with namespaces and cores of its own.** Spare cores judge each record as soon as it exists | Chosen. One report gives each promise one verdict |

It did not save source: what plays, judges and reports is about as long as it was, and the new scenes come on top.

## What the new scenes found

| Scene | Fault |
|---|---|
| `trees` | **A wrong answer.** After a file on tmpfs had been changed through a map, a pull succeeded with the old version. Also, an absolute link inside the served folder was refused, and two errors named no path |
| `languages` | Go's calls ended late when its scheduler was busy. With 16 computing goroutines on four cores, the last of 5,000 calls ended 5.8 s late, where a plain wait for the context was 0.23 s late |
| `languages` | Two unary calls of grpc-go ended "executed", though their method never ran. Two Go handlers started 0.31 s after their deadline |
| `heirs` | On starved cores, a process with 100 endpoints grew to 14,800 threads, and took the machine's last process IDs. In a test of the watchdog, one overdue call started 79 threads |
| `heirs` | With the watermarks deleted at four crashes, 575 calls ended unknown over a second after their server was back. That [was known](../bugs/open/bug-a-successor-without-watermarks-costs-a-call.md) |
| `checkpoints`, `epochs`, `roles`, `watching`, `stripes`, `polling` | Nothing |

Key files and files of members were also tried in eleven ways in which editors save them. Each gave the same result, but for the empty one.

## That each new rule can fail

`lab/audit/plant` plants these in the product.

| Bug | Rules that complained |
|---|---|
| `believe-any-piece` | `folder.right`, `folder.whole` |
| `never-sync-a-folder` | `check.durable`, `folder.needless` |
| `take-over-every-call` | `once.twice`, `quiet.packets` |
| `take-over-no-call` | `restart.heir`, `drain.goodbye` |
| `muddle-the-roles` | All four of `role.*` |
| `mislead-the-operator` | All five of `watching` |
| `never-stripe` | `stripes.used` |
| `keep-a-key-that-comes-back` | `cache.saved` |
| `complete-before-the-loans` | `whole.response` |

`check.refusal` and `check.shared` have failed only on a doctored record.

**`take-over-every-call` survived at first.** Fourteen kills at 3,000 calls a second never fell between a handler and its answer, so the scene's "Once held" meant nothing.
The scene now loses a server's answers for 0.2 s before some kills, and that bug runs 1,587 calls twice.

## Mistakes in the new scenes

Each was changed after a failure, before the scene was first used for a verdict. [A second review](../runs/a-check-of-the-audit.md#the-five-corrections) undid the first, and widened the last.

| Scene | Mistake | Now |
|---|---|---|
| `languages` | The C host compares megabytes between two polls, and had no control for that. 71 calls seemed late | The time in which no thread is in `lb_poll` counts as a late runtime, as Tokio's and Go's do |
| `languages` | After a long drain, the next SIGTERM reached a process that was 3 ms old | A host has half a second to start before it is drained |
| `trees` | It rewrote the files of a stopped push, whose leases hold up a writer for 45 s, as the guide says | The push keeps running |
| `trees` | It expected a pull to make missing parents, which nothing promises | It expects an error that names the path |
| `watching` | It counted the wakings of the thread that follows the key file | It counts the express lane's, as P230 says |
