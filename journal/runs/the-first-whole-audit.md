# The first whole audit of the new core

An independent review ran [the audit](../../lab/audit/README.md) once at db2720a0, with a new seed:

    taskset -c 0-21 lab/audit/run --seed 9417

Its 61 scenes took 13.4 minutes. They had 3.2 million calls, 159 kills, 117 pauses, 109 cuts and 75 drains. Other work shared some of its cores at the start, and builds ran on the machine's other ten.
In the floods the relay carried as little as a third of its usual rate, so some misses of time below may be the machine's. They stand as broken all the same.

| | Verdict |
|---|---|
| Whole, Once | Held. No data was lost, no answer was wrong, and no process crashed |
| Ends | **Broken** for 135 calls in C, Go and Python, on saturated cores. No call hung, and none in Rust was later than its host |
| Fast | Held where judged: P99 was 4.5 times the unloaded median for calls from the flooded host. For calls to it, 6.6 times, but the control was just too noisy for a verdict |
| Moves | **Broken** |

| Verdict | [Promises](../../docs/promise-list.md) |
|---|---|
| Held: 121 | P1, P3, P4, P6, P8 to P10, P12, P14 to P20, P30 to P32, P35, P36, P38 to P48, P50, P51, P53, P54, P56 to P75, P77 to P80, P82 to P94, P96 to P101, P103 to P105, P113, P118, P120 to P122, P124, P128, P131, P133, P136, P137, P144, P146 to P148, P152, P153, P160 to P165, P180 to P187, P200, P201, P220, P222, P223, P230, P231, P250, P270 |
| Broken: 20 | P2, P5, P11, P13, P21 to P24, P28, P29, P49, P52, P55, P81, P132, P134, P221, P224, P252, P253 |
| Not judged: 46 | P7, P25 to P27, P33, P34, P37, P76, P95, P102, P106 to P112, P114 to P117, P119, P123, P125 to P127, P129, P130, P135, P138 to P143, P145, P149 to P151, P154, P155, P202, P210, P211, P251, P254 |

## What was broken

| Promises | Scene | What happened | Bug |
|---|---|---|---|
| P5, P21, P49, P81, P132, P224; P52 and P55 share a rule | `nat` | After a NAT's change of address, four responses waited 0.7 to 1.5 s, and three streams and a gRPC call failed | [New](../bugs/fixed/bug-a-slow-call-hides-a-routers-new-address.md) |
| P5, P21, P134 | `mtu` | Two responses stood still for over 500 ms | [New](../bugs/fixed/bug-a-silent-peer-hides-a-black-hole.md) |
| P5, P21 | `behind` | 2,965 requests took over 500 ms. None failed, where [2,588 did](an-audit-of-the-new-core.md). In one run of another seed, 694d3396 kept this scene | [Known](../bugs/fixed/bug-calls-are-overtaken-while-a-server-catches-up.md), though here the server also caught up more slowly than TCP's |
| P28 | `heirs` | 358 calls ended unknown, all after crashes at which the watermarks were deleted | [Known](../bugs/open/bug-a-successor-without-watermarks-costs-a-call.md) |
| P23 | The relay's three floods | 25 of 30 finished under 85% of what fitted, where 16 did. `library/overload` held | [Known](../bugs/open/bug-an-overloaded-receiver-finishes-less-than-fits.md) |

**These have no bug entry, and no test but their scene:**

| Promises | Scene | What happened |
|---|---|---|
| P5, P22 | `rust`, `paths`, `tuned` | 717 calls were shed during or just after a spell in which half of a host's packets were held for up to 3 s. For 140 that host was another peer, and for 577 the caller |
| P5, P22 | Four `tuned` scenes | 15 long calls were refused at their deadline |
| P2, P11, P252, P253 | `languages` | 133 calls in C and Go ended over 100 ms later than their controls excuse |
| P2 | `relayed/python` | Two calls ended 0.12 s late, of which a wait for a core explains 0.09 s |
| P13 | `languages` | A Go handler began 0.33 s after its deadline |
| P29 | `rust` | A drain took 21 ms more than its 2.2 s |
| P23, P24 | `overload`, `stated-overload` | One refusal came at 1.900 s. In one flood, 21 of 26 calls were refused at once |
| P221 | `heirs` | A call after a silence took 2.52 packets, and the limit is 2.5. Earlier commits took 2.2 to 2.3 |

[The scenes that were new](../decisions/one-audit.md#what-the-new-scenes-found) had found other faults before this run. Those of folders and the wrong outcome of grpc-go did not come back, and no host ran away with threads.

## After the bulk controller's last changes

Fifteen scenes with long messages ran at c034acdd, with seed 9418. Whole, Once and Ends held. The machine was too noisy to judge Fast.

| Promises | Scene | What happened |
|---|---|---|
| P23 | `relayed/overload`, `stated-overload` | 16 of 20 floods finished under 85% of what fitted, where 17 did above |
| P5, P22, P31 | `tuned-rolling` | One long call was refused. One short call ended unknown after a close, which was not traced |
| P65, P67 | `transfers` | A pull outlasted a cut of 4.5 s, and succeeded. Its own host was paused for 2.8 s of that, so it met only 1.7 s of silence. The rule seems to be at fault, and has not been changed |

No later commit has had a whole audit.

## The planted bugs

All 62 of `lab/planted` apply, three of them after renewal, and a test catches each. Seven were tried at a slightly earlier commit than the others. The audit catches all 13 of its own.
