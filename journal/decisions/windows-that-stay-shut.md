# Windows that stay shut

## The problem

After [the last mends](needless-refusals.md), the express lane still refused or delayed calls that it could have carried.

| Seen in | Symptom | Cause | Mend |
|---|---|---|---|
| An audit | 577 needless sheds while half of a host's packets were held | One large call to a peer switched off the test for overtaking, for good | A stamp shows whether its request was large, so each echo is judged alone |
| A review | [Held packets leave an overload unknown](../bugs/fixed/bug-held-packets-leave-an-overload-unknown.md) | One overtaken answer reopened the window | A quarter of recent answers must be overtaken |
| An audit | [Calls are overtaken while a server catches up](../bugs/fixed/bug-calls-are-overtaken-while-a-server-catches-up.md) | A backlog that was draining counted as congestion | It does not, until it grows |
| `outages:737` | 721 calls fail at a restarted server that is 45% busy | An answer vouched for its session as of when the *request* left. A server 750 ms behind so drew a hello for every call, and never caught up | An echo states waits of up to 2.1 s, and vouches as of when the *answer* left |
| 51 VMs | 6,132 calls shed for 10 lost packets | A burst of loss brought a peer's tight target. Its 40 ms of delay then made calls wait, and waiting renewed that target | It ends halfway through AIMD, unless an overload is proven |
| 51 VMs | A restarted caller sheds for seconds | A slow peer's other callers kept 200 to 400 ms of queue, by their usual rates. The newcomer had none, and got two slots | Before it sheds, a caller bears 300 ms more at one peer of many |
| 51 VMs | A VM that its hypervisor stops for 200 to 700 ms sheds thousands | Its sockets' timestamps miss the stall, which so passed for a queue | A silence of all peers, with 16 tries out, is taken off the round trips that span it |
| An audit | Beside a flood, a lone caller's P99 is ten times TCP's | Others' overflows cut its window below its usual rate | A peer's window keeps the slots for that rate |
| An audit | 113 calls end *unreachable* though their peer is back | Another peer's pause lifted the timeout to 1.2 s for a moment, and a lost hello kept that timer | A hello reviews its timeout every 250 ms, as a call does |

The calls that failed "between healthy hosts" [among 200 VMs](../runs/the-third-version-on-separate-machines.md) were probably of the last two kinds. Among 51, such calls all shared a step with a call that waited for one shut window.
The scoreboard has two more families for these, `mixed-storms` and `slow-peers`.

## Each change alone

All figures are simulated. Commits 9c43c3b6, 6beeb5a5, 0ab0c915 and 07c1e964 have a switch for each change, and the scripts.

| Change | Load | Without | With |
|---|---|---|---|
| Stamps that show size | The seven of 40 `mixed-storms` that failed: errors | 826 | 0 |
| A quarter overtaken | Twice a link's rate with 5% held, from the start; after calm: unknown | 792; 18,863 | 33; 5 |
| A draining backlog is no queue | A server 87% busy pauses for 0.8 s, four seeds: late; failed | 212; 53 | 0; 0 |
| Proof as of the answer | `outages:737`: errors | 721 | 0 |
| The tight target ends | One burst of loss, then 20 ms of delay: a call's time 5 s later | 533 ms | 20 ms |
| ... | Ordinary `slow-peers`: step P99 | 118 ms | 93 ms |
| 300 ms more | A new caller, whose one peer has 200 ms of queue: errors of 6,000 | 4,315 | 0 |
| Polls are up to four times rarer while a server is behind | Ten of thirty busy hosts restart, three seeds: errors from 1.2 s later on | 7,116 | 794 |
| A stall is no queue | A caller runs for 10 ms in 400: errors of 24,000 | 10,508 | 0 |
| The usual rate is kept | 1,000 calls a second to a port that others overflow: P99 | 248 ms | 88 ms |
| ... | A port falls to a third of the usual rate: unknown | 253 | 174 |
| The tight target ends halfway through AIMD, for at its end | Jitter beside a TCP neighbour, 48 draws: stalls | 6 | 0 |
| A hello reviews its timeout | The wait after its peer is back | 1,185 ms | under 300 |

## Rules taken out, and loads for the rest

Each was switched off alone, at 7d4f2796. [The earlier](a-window-for-each-peer.md#each-mechanism-and-a-load-that-needs-it) [entries](needless-refusals.md#each-change-alone) have the other mechanisms.

| Mechanism | Without it |
|---|---|
| A caller claims a long wait just after it begins to shed | **No change** in ten port overloads, five uplink overloads or `overload-deep-2`. Deleted |
| Waiting alone renews the tight target | **No clear change** in those, 18 hard meshes or 20 shrunk relapses. Deleted |
| Quick answers do not grow the shared window | Five uplink overloads: 10,573 unknown, for 5,128 |
| A new session borrows the nearest peer's path | The same: 7,270 |
| The shared usual queue is a mean of 1,000 answers | 20 shrunk relapses: 3,424 errors, for 1,010. But a cold mesh amid loss and jitter has a step P99 of 205 ms, for 364 |
| The tight target's square term | `a_shrunk_relapse_sheds_no_more…` fails |
| AIMD adds more as calls wait | `heavy_loss_or_long_jitter_in_front_of_many_peers…` |
| A pause raises the mean no faster than time passes | `no_call_is_overtaken_for_half_a_second…` |
| A peer that hardly answers holds up no other | `a_peer_that_hardly_answers…` |
| An unused window shrinks | `a_ping_passes_the_backlog` |
| An admitted step hurries | `an_overload_sheds_whole_steps_that_cross…` |
| An eighth of the path is no queue | `calls_get_through_beside_a_neighbour_amid_jitter_on_any_draw`, perhaps by chance |
| Many open calls earn a silent peer more retries | `calls_that_were_lost_together…` |
| A new caller takes the network for lossy | `the_repair_of_any_one_loss…` |
| Silent peers leave half of the tokens | `a_loss_is_repaired_at_once…` |
| Heavy loss explains a silence | `heavy_loss_amid_a_little_jitter…` |

The mends brought more constants than that took away. The files of R4 to R7 name 62, for 59.

## Seeds that were not tuned on

Ordinary loads of seeds 5000 on, before and after. A last narrowing of the rule for stalls came later.

| | Errors and bystanders | Unknown | Loads that stall |
|---|---|---|---|
| `port-overloads` | 194, 0 | **2,030, 2,434** | **25, 29** |
| `uplink-overloads` | **1,408, 1,641** | 2,635, 2,529 | 3, 3 |
| `outages`, `fitting`, `meshes` | 0, 0 | 1, 1 | 10, 9 |
| `storms` | 0, 0 | 5,877, 5,771 | 17, 17 |

So an overloaded port leaves a fifth more calls unknown. Its callers now try once more before they shed. One rare `fitting` load fails 3,328 calls, for 1,105.

On [the last entry's seeds](needless-refusals.md#a-review-a-second-audit-and-fresh-seeds), two of which were traced here, the first release and the final code have:

| | Errors and bystanders | Unknown | Loads that stall |
|---|---|---|---|
| `fitting` | 41,247, 0 | 2,995, 0 | 3, 1 |
| `outages` | 232, 0 | 7,368, 15 | 4, 3 |
| `meshes` | 418, 150 | [**0, 142**](../bugs/open/bug-a-busy-mesh-repairs-an-outage-too-slowly.md) | 35, 35 |
| `port-overloads` | 21,128, 0 | 50,879, 1,393 | **27, 30** |

## On real processes

With the first six mends, [a mesh of 51 VMs](../runs/the-third-version-on-separate-machines.md#the-machines) at 4,500 calls a second each failed 0, 0 and 23,432 calls in three runs. Before, it failed 1,049, 53,101 and 936, and TCP 106, 578 and 5,624. The third run showed the hypervisor's stalls.

The audit's scenes `behind`, `rust`, `paths` and `tuned` then all held in one run of seed 9417. In another, `rust` had the 113 unreachable calls, and `paths` one unknown and one gap of 558 ms. Neither run had a needless shed.
`behind` had 4 requests of about 501 ms there. None was overtaken: its server catches up at about 2,200 calls a second, and TCP's sooner.

With the later mends `rust` had no needless error, though one long message had a gap of 759 ms. `behind` held once, and once had 73 late requests: its second pause came before the first backlog had drained, which is now excused too.
A whole audit of e73bcd7c, on the new seed 9641, had no needless error, and `behind` held.

**But `behind` still breaks Moves in most runs on a busy machine.** At ebbfb831, seeds 9417, 9533, 9702 and 9703 had 0, 92, 1,059 and 183 late requests. Calls were served in their turn, but the server caught up at about 2,100 a second, and TCP's at an estimated 2,350.
Only `lab/audit/run --seed 9702 behind` and its like show that: no test does. In a profile of the server's core, about 8% went to what we take for waking the callers' threads, and 2% with TCP.

## What failed

| Change | Why not |
|---|---|
| Any overtaking counts while answers are slower than usual, whatever the priorities | It cured both faults with held packets. But small requests overtake large ones at a full port: 54,461 unknown in such overloads, for 2,978 |
| With stamps, an overtaking counts while answers are slower than usual | A caller that starts amid the outage knows no usual rate: 87 errors in `mixed-storms:32` |
| A pause's backlog counts again once it has grown by 110 ms | 17 requests of the eight runs were still late. With 200 ms none was |
| Any first wait in a socket is excused, however short | A third more unknown outcomes at a server that is offered 150% |
| The tight target rises as AIMD fades | Short calls then shut out long messages for 235 ms, where a test allows 194 |
| The shared window's tight target ends too | The shrunk relapse fails 800 calls a seed, for 66. Ending half as soon, 210 |
| A lone peer's ends whatever its queue | Twenty callers that overload a port leave up to 29 calls unknown, where a test allows 5 |
| 300 ms more at every peer | Latecomers to an overload leave over 1,000 calls unknown, and a lone caller sheds 200 ms sooner. So a newcomer with *few* peers still yields to a slow peer's other callers |
| That margin grows with the wait | A window of one slot opens too slowly behind 350 ms: 3,844 errors |
| Losses that are counted after a silence are ignored | They are an outage's and no overflow's, but the cut is useful: a backlog follows. Two hard meshes fail 240 calls, for 57 |
| Loss is tolerated above what was usual with no queue | The same meshes fail 222 to 466 |
| Any silence of 100 ms is a stall | Wide steps on a long path leave such gaps. Two rare `fitting` loads shed 54,000 calls |

A review then found what keeping the usual rate costs: [a port that narrows](../bugs/open/bug-sudden-overloads-leave-thousands-unknown.md) can leave up to six times as many calls unknown.
