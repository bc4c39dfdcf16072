# Needless refusals of short calls

## The problem

[An audit](../runs/an-audit-of-the-new-core.md) of [the two windows](a-window-for-each-peer.md) found Moves broken. 979 calls between healthy hosts were refused as overloaded, and its scene `behind` failed 2,588. No simulated load showed either.
The scoreboard's family `storms` now has that audit's faults: each host has an outage and weather of its own, and one outage holds half of its packets for up to 3 s.

The shared window was the suspect. It was the cause of only some of this:

| Symptom | Cause | Mend |
|---|---|---|
| `behind` | [The server read ahead](../bugs/fixed/bug-a-server-that-reads-ahead-is-polled-to-death.md). It was not the controller | Leave a crowd's requests in the socket |
| Calls to healthy peers wait 0.75 s after another peer dies | A call that waited for the dead peer's window stood in front of whole steps, until its session lapsed | Steps pass such calls |
| One peer's trouble sheds calls to all | Its run of losses passed for an overflow of the shared path. Two stray losses also brought the tight target, which jitter never meets, and the backlog then kept it on | A loss needs a second peer as witness. Only an overflow tightens that window |
| Calls are shed just after a partial outage | Steps that ran out of time proved an overload, if any answers came | Answers must come at half their usual rate |
| Meshes fail after a pause | Answers that lay in a socket raised the mean round trip at once. Every other peer then seemed clear, and the whole backlog left together | That mean rises no faster than time passes |
| Meshes wait 0.6 s on idle links | After a true overflow, 20 ms of jitter held every window at one slot | A queue that lasts without loss is harmless |
| A caller with 7% of loss gets a third of its load | AIMD answered every loss, though the detector tolerates 8% | Loss is forgiven as the wait grows |
| A stall of 630 ms when a hop begins to drop marks | A doubt needed two probes of one call, but a silent peer's calls share theirs | The peer's silence counts |

## Each change alone

All figures are simulated. Commit edc8be16 has a switch for each change, and the scripts. *Healthy P99* is of the calls in `storms` that meet no outage. Percentages come from a least-squares screen on random seeds. The *hard meshes* are five or six seeds that failed.

| Change | Effect |
|---|---|
| A loss needs a second peer | Healthy P99 -32% |
| A burst counts as one loss, until the shared window is congested | Healthy P99 51 to 22 ms. `steps-path-cut`'s step P99 7.7 to 3.7 ms |
| Suspicious loss tightens only a peer's window | For neither window: healthy P99 -16% and `fitting`'s -8%, but `saturate`'s 117 ms for 56 |
| An overload needs half the usual rate | 40 storms: 299 errors to 111 |
| Faulty peers take no shared slots | The same: 299 to 83 |
| Overtakings at two peers reopen the shared window | The last three storms of 200 that failed: 92 errors to 0 |
| A pause is no queue | Hard meshes: 1,598 errors to 79 |
| The harmless queue | Hard meshes: 2,777 to 15. With 32 calls for 64, the shrunk relapse fails three times as many |
| Forgiven loss, in place of two older rules | 60 seeds of `fitting`: 17,396 errors to 25. Dropping the old patience: unknown at ports -63% |
| An overflow needs one more loss for 20 slots, for 10 | With 30, unknown at ports -42%. With 60, calls fail beside a TCP neighbour |
| A timeout of 1.25 times the session's round trip | Without it, mesh errors +24% |
| Long requests' losses do not cut a window that few calls use | `backlog`'s P99 32 to 5 ms |
| The wait is the oldest step's | No effect was measured. A trace showed 53 ms where a step had waited 1.5 s |
| A session keeps its marks while they are tested | `meshes:2013`: 47 unknown to 0 |

## A review, a second audit and fresh seeds

These found four more faults in db2720a0, which are mended:

| Fault | Mend | Effect |
|---|---|---|
| The audit still had 140 needless refusals in `rust` and `paths`, for 499. By its record, healthy calls were shed with their steps while another peer's packets were held | A peer that answers at under half its usual rate holds up no other's calls | Its test: 61 refusals to 0 |
| One throttled server raised the timeout's floor for all | It has a floor of its own, and its waits stay out of the estimate | Another peer's P99.5, amid 1% of loss: 64 ms or more to under 1 |
| A run counted as one loss, but among all of its packets | The other lost packets are left out too | Two uplinks: 19,022 unknown to 1,630. Healthy P99 19 to 20 ms |
| The bound on loss times round trip had been deleted as needless | It is back | Two rare ports: 70,832 unknown to 323 |

Seeds 70 to 73 and 700 to 739, or the first half or quarter of them, had not been tuned on. These are their ordinary loads at 694d3396, and then at fb7f18be, **before those four mends**:

| | Errors and bystanders | Unknown | Loads that stall |
|---|---|---|---|
| `fitting`, 31 | 41,247, **0** | 2,995, **0** | 3, **1** |
| `outages`, 42 | **232**, 718 | 7,368, **768** | 4, **3** |
| `meshes`, 44 | 418, **361** | **0**, 319 | **35**, 37 |
| `late-callers`, 11 | 0, 0 | 0, 0 | 0, 0 |
| `port-overloads`, 36 | 21,128, **190** | 50,879, **1,412** | **27**, 30 |
| `uplink-overloads`, 12 | 4,850, **4,771** | **10,440**, 23,249 | 12, 12 |
| `storms`, seeds 700 to 799 | not run, 0 | | |

With the mends, two of which were traced on these seeds, meshes have 57 errors, 46 unknown and 35 stalls; ports 190, 1,167 and 29; and uplinks 3,802, 6,358 and 12. Outages and `fitting` hardly change.

So some figures are still worse than the first release's. One or two seeds decide most sums: on seeds 3000 on, the first release failed 1,278 calls in meshes and 2,413 in outages.

That audit also had 577 refusals in `tuned`, where the caller's own packets were held. **Those are not mended, and have no test.** By reading, large calls switch off the test for overtaking, and `storms` has none.

The scene `behind` fails no call now. On one seed of two, 2,965 of its requests [still waited over 500 ms](../bugs/fixed/bug-calls-are-overtaken-while-a-server-catches-up.md).

## On real processes

`lanebreak figures default push busy pullers-2-apart --quick`, on 32 idle cores, e0498008 and 2323323d in turn. No call failed. Step P50 and P99 in the flood, in ms:

| | Before | After |
|---|---|---|
| `pullers-2-apart`, one run | 71; 86 | **4.4; 17** |
| `default`, two runs | 0.77, 0.73; 3.1, 1.9 | 0.77, 0.76; 2.4, 2.2 |
| `push` | 1.23, 1.23; 6.1, 5.1 | 1.41, 1.34; 6.9, 7.2 |
| `busy` | 4.7, 5.0; 21, 40 | 4.9, 5.7; 51, 41 |

## What failed

The shrunk relapse decided most of these. Its 120 callers need two slots each, and by loss and delay alone it looks just like 5% of loss amid jitter. Its limit is about 78 errors a seed.

| Change | Why not |
|---|---|
| No tight target | The best in storms and hard meshes, but 3,100 errors a seed in the relapse |
| It lapses after 0.3 s or 32 answers without loss; or rises with time, with jitter, or with the lowest mean queue | 145 to 400 a seed |
| It fades as AIMD does | An uplink's bystanders +63% |
| It is half the queue at the overflow | 158 a seed, and no gain in meshes |
| A burst is one loss for a peer's window too | Unknown at ports +593% |
| The same, only without a queue | Latecomers at a full port leave 20,000 unknown |
| A loss cuts less as the wait grows | 69,813 unknown at uplinks, for 6,363 |
| A peer whose answers are few holds up no step | Unknown at ports +159% |
| Dead peers' first tries take no shared slot | Healthy P99 -18%, but mesh errors +16% |

## Sources

| Constants | From |
|---|---|
| The estimator's gains; 100 ms before an overload; the cube; halving in a round trip | RFC 6298; CoDel; CUBIC; FAST TCP |
| 110 ms; 8% | Just over the ordinary jitter and loss |
| The rest of R4 and R5 | The first release, but for the floor and 32 calls, which are in [needless retries](needless-retries.md) |
| 20 slots; 64 calls; 4 answers; 0.4 and 0.08 of loss a second; 1.25; half the usual rate | The trials above. Only the first two and 0.4 were tried against neighbours |
| The rest of R6 and R7 | [The first entry](a-window-for-each-peer.md#the-constants), which also has a load for each older mechanism |

R4 to R7 now have under 900 words, but 58 named constants, where the aim was 35.
