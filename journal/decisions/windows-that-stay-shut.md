# Windows that stay shut

## The problem

After [the last mends](needless-refusals.md), the express lane still refused or delayed calls that it could have carried. Four sources showed that.

| Seen in | Symptom | Cause | Mend |
|---|---|---|---|
| An audit | 577 needless sheds while half of a host's packets were held | One large call to a peer switched off the test for overtaking, for good | A stamp shows whether its request was large, so each echo is judged alone |
| A review | [Held packets leave an overload unknown](../bugs/fixed/bug-held-packets-leave-an-overload-unknown.md) | One overtaken answer reopened the window | A quarter of recent answers must be overtaken |
| An audit | [Calls are overtaken while a server catches up](../bugs/fixed/bug-calls-are-overtaken-while-a-server-catches-up.md) | A backlog that was draining counted as congestion | It does not, until it grows |
| `outages:737` | 721 calls fail at a restarted server that is 45% busy | An answer vouched for its session as of when the *request* left. A server 750 ms behind so drew a hello for every call, and never caught up | An echo states waits of up to 2.1 s, and vouches as of when the *answer* left |
| 51 VMs | 6,132 calls shed for 10 lost packets | A burst of loss brought a peer's tight target. Its 40 ms of delay then made calls wait, and waiting renewed that target | It ends with AIMD, unless an overload is proven |
| 51 VMs | A restarted caller sheds for seconds | A slow peer's other callers kept 200 to 400 ms of queue, by their usual rates. The newcomer had none, and got two slots | Before it sheds, a caller bears 300 ms more at one peer of many |

The calls that failed "between healthy hosts" [among 200 VMs](../runs/the-third-version-on-separate-machines.md) were probably of the last two kinds. Among 51, such calls all shared a step with a call that waited for one shut window.
The scoreboard has two more families for these, `mixed-storms` and `slow-peers`.

## Each change alone

All figures are simulated. Commits 9c43c3b6 and 6beeb5a5 have a switch for each change, and the scripts.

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
