# A window for each peer, and one for the rest

## The problem

The first release had one window for all of a caller's peers. It guessed at losses from repairs, and at which peers were congested from their answers, by six files of rules.
Some twenty open bugs lay in them: an overloaded port left tens of thousands of calls *unknown* and failed calls to other hosts, and 5% of loss amid jitter shed 94% of a load that had idle links.

## What was chosen

Rules R6 and R7, in `express/caller/congestion/` and `admission.rs`. `Controller` is the seam: samples and sheds go in, and room in a window comes out.

- Losses are the wire's counts (W10), so a late thread is never a loss to the controller.
- A busy peer has a window of its own. The others share one, since a bottleneck in front of a hundred quiet peers shows at none of them.
- The target delay grows with the caller's own wait, which an earlier prototype found. It makes callers share a backlog without talking.

This file has the first attempt, whose faults [were then traced to needless retries](needless-retries.md). That entry has the second contest, with a server's credit, and the constants that changed.

## The contest

All figures are simulated, unless said. Commit f3830776 has the rivals, a switch for each mechanism, and the bench (`lab/sim/examples/bench`). The earlier prototype is 548f499d.

The first held-out seeds of four families, ordinary loads only. The published rivals have no shared window, and keep this design's retries and shedding. They are window laws only: NewReno has no persistent congestion, and Swift does not pace below one call.

| | `fitting`, 24: errors | `meshes`, 3: errors | Ports, 8: bystanders; unknown; stalls | Uplinks, 3: bystanders; unknown |
|---|---|---|---|---|
| The first release | 14,337 | 0 | 3,497; 374; 4 | 5,186; 375 |
| **This design** | 0 | 0 | 0; 208; 6 | 5,486; 600 |
| NewReno for each peer | 119,459 | 1,193 | 0; 27; 2 | 153; 42,667 |
| Swift for each peer, with a target of 50 ms | 156,932 | 137 | 3; 26; 1 | 144; 17,753 |
| This design with no shared window | 0 | 1,065 | 0; 208; 6 | 193; 37,234 |
| This design with only the shared window | 0 | 0 | 4,505; 2,219; 7 | 5,507; 600 |

Only both windows together collapse nowhere. Two things are left to learn from the losers. NewReno and Swift are better at an overloaded port, since they yield to the first loss. And an uplink's bystanders are the shared window's own doing.

The earlier prototype predates the scoreboard, so it ran only the bench. There it failed 1,992 calls in `deep-800`, dropped 6,423 packets beside 2,000 long requests where its test allows 3,000, and had a median of 308 ms under 15% of loss behind 40 ms, where this design has 40.
It has four states for its target, and this design two. Its structure and its wait-dependent target were kept.

Not built: a server's credit, which cannot see a shared uplink, and the first release's controller with rules taken out.

## Seeds that were not tuned on

The scoreboard's held-out seeds, at f3830776, against 694d3396. Wire version 3 lies between the two as well, and its share was not separated. Each cell is the first release, then this design.

| Ordinary | Loads that fail | Errors or bystanders | Unknown | Stalls | Drops |
|---|---|---|---|---|---|
| `fitting`, 118 | 5, **0** | 19,490, **0** | 5, 0 | 10, 8 | 2,606, 3,605 |
| `late-callers`, 60 | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 |
| `meshes`, 36 | **0**, 4 | **0**, 2,020 | 0, 0 | 25, 28 | 225,198, 204,137 |
| `outages`, 54 | **0**, 1 | **0**, 2,471 | 5,193, 7,303 | 1, 2 | 182, 612 |
| `port-overloads`, 58 | 33, **1** | 38,558, **18** | 87,111, **2,051** | 43, 49 | 541,197, 330,861 |
| `uplink-overloads`, 21 | 17, 16 | 20,609, 24,587 | 5,977, 4,770 | 19, 20 | 341,387, 240,537 |
| All | 55, 22 | 78,657, 29,096 | 98,286, 14,124 | **98**, 107 | |

So errors and unknown outcomes fall in all, but **stalls rise by a tenth, and `meshes` and `outages` got worse**. Neither was traced. A step is now shed when it has too little time for a repair, which may cost a mesh calls that would just have made it.

In rare conditions, bystanders of a port fell from 45,310 to 1,179. But `fitting` failed 26,876 calls for 20,606, which is [an open bug](../bugs/open/bug-rare-loss-or-jitter-shuts-the-shared-window.md), and port overloads left 59,984 unknown for 2,430.
On tuning seeds the latter were shallow buffers behind 66 to 97 ms of path. The bound on loss times round trip was put back for that.

That bound, and four smaller changes, came after this run and after those on real processes. Only the tests have been run on them.

## What else got worse

In the scenarios' snapshot, neither of which has been mended:

- `backlog`: short calls' P99 is 52 ms, for 3.8. The likely cause is that long requests' lost heads cut the peer's window. The earlier prototype ignored such losses, and then dropped twice what a test allows.
- `steps-path-cut` and `steps-path-loss`: step P99 is 4.0 and 4.4 ms, for 2.0 and 3.0. It was not traced.

## Real processes

`lanebreak figures relapse thrice --quick`, on 32 cores, three runs in turn, at b970590a against the old controller on the same wire. Two of the old controller's runs of `relapse` had 13 to 17% of steal.

| | Old | New | TCP |
|---|---|---|---|
| `relapse`: failed | 0 | 0 | 6,063 to 6,151 |
| ...back in | 2.1, 1.2, 0.8 s | 0.8, 0.8, 0.8 s | never |
| `thrice`: to whole steps | 93.4 to 93.7% | 96.0 to 96.1% | 48 to 70% |
| ...back in | 0.2, 0.3, 0.3 s | **1.2**, 0.4, 0 s | 1.2 to 1.6 s |
| `pullers-2`, whose bulk drops a third of all packets: step median | 68 to 74 ms | 79 to 84 ms | |

On ten cores beside other work, `relapse` does not fit. Both controllers then failed up to 70,000 calls, with the machine's load, and for a while that passed for a regression.

## Each mechanism, and a load that needs it

Names are the bench's. The figures are of seed 1 at f3830776, with one mechanism off.

| Mechanism | Load | With | Without |
|---|---|---|---|
| The usual rate as a floor | `a-j200-few`: failed | 0 | 397 of 700 |
| The usual queue | `a-l25-j10`: failed | 0 | 6,322 |
| The trial | `fitting:61`: failed | 0 | 49,284 |
| More loss is tolerated with no queue | `a-d40-l15`: failed | 0 | 4,250 |
| More still while backing off is in vain | `a-j50-l20`: failed | 6 | 8,940 |
| The tight target | The shrunk relapse: failed | 337 | 4,505 |
| It begins at suspicious loss | `shut0`: the longest call | 94 ms | 300 ms |
| AIMD | `o-late-shal`: unknown | 29 | 726 |
| Slow repairs count | `b-25k-l25`: unknown | 17 | 195 |
| Clear peers pass | `u-whole`: bystanders | 0 | 10,542 |
| A lost packet earns a token | `a-l30-j6`: the longest stall | 449 ms | 999 ms |

The last fails no call, and is the first that should go.

Ignoring a path that reorders is needed by `a_path_that_holds_half_of_its_packets…`, and by nothing else. Growing past 1,024 only while full is needed by `bursts_of_long_requests_with_hardly_a_break…`.

## The constants

| From | |
|---|---|
| A paper | Halving in a round trip (FAST TCP); the cube (CUBIC); 100 ms before an overload is proven (CoDel); shrinking when unused (RFC 7661) |
| The ordinary conditions | 110 ms is over 50 ms of jitter each way. 8% is over a spell of 5% |
| The first release | 1,024 slots; twice the room for retries; a sixteenth of the timeout; 500 ms of calm; a quarter of the round trip is quick; 250 us of noise |
| The earlier prototype | The tight target and its 3 s; AIMD's steps and its fading; 35% of loss; a sixth of the calls is busy; eight calls are few |
| The bench | A sum of 3, where 6 failed three times as many calls in the shrunk relapse. 1,000 answers for the shared usual queue, where learning by time alone failed six times as many. 1.3 times the usual queue, where 1.5 let a request of `saturate` wait 101 ms. 1.25 times the usual rate; a wait over 14; 12.5 ms of loss; 32 slots for a trial. These were tried against one or two neighbours each |

R4 to R7 have about 1,450 words and 54 named constants, for 2,707 and 79, in as many lines of code as before. The aims were 900 and 35. The timeout and the retry budget are nearly as they were, and hold a third of the constants.

## What failed

| Design | Result |
|---|---|
| A target of 400 ms, and an ambient delay learned while no call waits | An overload's first half second was learned as ambient: 60,000 unknown behind a deep uplink |
| Loss counts only behind a queue (Veno, whole) | Sessions that begin behind a full buffer see none: 24,000 unknown behind a shallow uplink. Priorities hide the queue too |
| Tolerated loss grows with the wait | 5,239 unknown in eleven port overloads, for 444 |
| It grows while the shared window is shut | 14,336 unknown behind one uplink, for 239 |
| The usual rate also protects against cuts for loss, and grows with the wait | The floors add up to more than the link: 161,000 unknown in `overload-deep-2`, and 11% to whole steps |
| The usual rate times the *slow* peers' round trip | The same collapse, since the rate counts near peers too |
| Ignore loss while most round trips are under 250 us | It delays every first sight of an overload on a quiet network: 16,681 drops for 1,091, and a stall of 982 ms |
| Learn the ambient delay whenever the window is shut | Many quiet callers are always nearly shut: twice the errors in the shrunk relapse |
| A peer is clear only on a round trip from the past 750 ms | 1,452 bystanders of an uplink fail, for 36 |
| Shed early from the first step that runs out of time | 500 errors a seed in the shrunk relapse, for 230 |
| A caller yields as soon as it sheds | The others then never shed, and keep 700 ms of backlog until the overload ends |
| Spare handshakes whenever the shared window is tight | Outages make it so, and restarts then cost 45 calls in `chaos` |
