# The new core beside the first release

This is the first look at the tickless driver, both new controllers, stripes and watermarks together.

## The main job

`lanebreak figures ROW --quick --runs 1 --transports lanebreak,tcp-careful`, three times for each commit in turn, on 32 idle cores. 2e13d597 is 694d3396's library with the new lab. No call failed.

| Flood P99, ms | 2e13d597 | 1ba62706 | `tcp-careful`, six runs | Gbit/s: old; new |
|---|---|---|---|---|
| `default` | 1.79, 1.95, 1.86 | 1.62, 1.61, 1.72 | 2.1 to 3.5 | 9.0; 8.9 |
| `push` | 2.0, 1.8, 2.3 | **5.6, 85, 6.2** | 3.5 to 4.7 | 8.8; 8.7 |
| `busy` | 16, 19, 15 | **43, 58, 36** | 9.4 to 11.7 | 5.6; 6.5 |

So two rows have got about three times worse, and neither is mended. At bce95e3b, variables turn the suspects off. These are medians of three more runs.

| Without | `push`: P50; P99 | `busy`: P50; P99 |
|---|---|---|
| Nothing | 1.3; 7.4 | 6.2; 47 |
| Stripes | 1.2; 4.0 | |
| Idle workers' help with sends | | 4.8; 24 |
| The long lease, and all that follows from a reader's lag | | 2.6; 31 |
| Both of those | 1.4; 5.5 | |
| Bulk threads that stop giving way when pressed | | 4.6; 55 |

Stripes explain over half of `push`'s loss. A guess at why: each thread and socket has a limit of its own on what waits in the NIC, so a striped sender queues several times as much. Runs of grants are the next suspect.
`busy` lies mostly in the driver, which takes a thread that lacks a core for one that is behind, and then corks and waits longer. That is what mended the crowded mesh, so the two loads must be tuned together. [More runs](../decisions/the-tail-is-the-scheduler.md) showed that this was wrong.

## The audit

It ran on the merge of all this work, shortly before the last mend of the bulk controller. Builds and tests shared its cores for the first three minutes.

| Part | Result |
|---|---|
| `lab/audit/programs/run --seed 7312` | Every promise that it judges held |
| `lab/audit/relayed/run --seed 7313` | Nine scenes ran before its folder was moved by mistake. No rule about wrong bytes, second runs or false outcomes was broken |
| The same: calls that failed needlessly | **181, 318 and 480** of about 130,000, in `rust`, `paths` and `tuned-named`. Those that were printed are refusals as overloaded. [The last audit](audit-of-wire-version-3.md) had two. This is not traced; the window that short calls share is the suspect |
| The same: floods that finished too little | 7, 5 and 4 of 10, for 4, 3 and 9 in the last audit |
| `lab/audit/run --seed 7311` | It stopped twice before its verdicts: at the watermarks' folder, which it took for a link's counters, and at that same move |

Roles, readiness and folders have promises but no scene.

## Seen, and without a test

| Fault | Where it is told |
|---|---|
| The two slower rows and the needless refusals | above |
| Held-out meshes fail 1,456 short calls, for none. `backlog`'s P99 is 46 ms for 4, and `steps-path-cut`'s 16 for 2 | [A window for each peer](../decisions/a-window-for-each-peer.md) |
| A service's call that is refused as overloaded, when no other member qualifies, waits in vain or is sent straight back | [A review of services](a-review-of-services.md) |
| A stripe's probe can be dropped at its sender. `crowds:242` stalled for 1.3 s | [Rival bulk controllers](../decisions/rival-bulk-controllers.md) |
