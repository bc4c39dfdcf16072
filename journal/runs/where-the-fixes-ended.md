# Where the fixes ended

Independent reviews of 416700f reproduced 105 findings. Mending them, attacking each fix and searching again brought the journal to 271 bugs. **212 are mended, and 59 are open.**
This entry is the account of the final code: [the promises](#the-promises), [the open bugs](#the-open-bugs), [the costs](#what-the-fixes-cost) and [the first 105](#the-original-reproductions). [The index](../bugs/fixed) lists each mended bug.

## The promises

[The verdict on each promise](the-verdict-on-each-promise.md) is an independent review's, and rests on [the last audit](the-last-audit.md). It calls a promise broken if any open bug breaks it, however rarely.

| | Verdict |
|---|---|
| Whole | Held |
| Once | Held |
| Ends | **Broken**, by up to about 40 ms, at a crowded caller when a partition heals |
| Fast | **Broken** where threads wake late, the switch has no priorities, or a bottleneck is very slow. `lab incast` kept it in four calm runs of four |
| Moves | **Broken** by about half of the open bugs: overloads, loss, jitter and busy cores can stall messages, or fail calls that fit |

Above calls, three bugs can still lose a file and three can give a wrong answer. They come first below.

**The list is not known to be whole.** Every search found more. The last ones, their reviews and two audits found 27, among them cut streams that looked whole, one-way messages that asyncio lost, and pushes that replaced later ones. Of those, 21 are mended.
Nothing has run on a GPU or a real switch, and network file systems were tried only by FUSE.

## The open bugs

Worst first, as in [the README](../../docs/known-issues.md), which says what a user would see. Each has a test that is expected to fail, though not each of its cases has one. Each had an attempt, but for the cases that are marked.

| Bug | After these attempts |
|---|---|
| [Hosts whose file system shares no locks can still meet in one draft](../bugs/fixed/bug-hosts-that-share-no-locks-share-a-draft.md) | Mended in part, by a draft for each attempt. A machine that is cloned with a draft open still shares it. For two races of three, five fixes were built and undone: they broke or slowed local transfers, left files behind, or only moved the race. One, a lock on the folder, **may be worth finishing**. 9P mounts that pass for local are mended in part, and none was tried |
| [A server that may not look at its folder's path misses some changes of it](../bugs/fixed/bug-a-server-that-cannot-look-misses-a-mount.md) | Mended in part. Putting the old file back lost other data, and was undone. A signal from `inotify`, tried apart, spared a stopped process but not a held call. The rest needs a lookup that the kernel forbids it |
| [A folder that is renamed in the instant of a commit can still get the new file](../bugs/fixed/bug-a-folder-renamed-in-the-instant-of-a-commit-gets-the-file.md) | Mended in part. Putting the old file back was undone likewise, by a copy and by a link. Trying Landlock in a child got the process killed by other filters, and was undone. A plain `rename` checks only names, and a network file system's server sees no path |
| [grpcio's asyncio server takes a cut upload for a whole one](../bugs/fixed/bug-grpcio-took-a-cut-upload-for-a-whole-one.md) | Mended in most cases. Stored deflate, a later timer and a cut before every uncopied message were built and undone. With no standby, a last write cuts uploads at a runtime's shutdown, but not within a message. When no process lives to write a cut, only grpcio can mend it |
| [A file on tmpfs that goes back and forth through a memory map can be delivered as a mix](../bugs/fixed/bug-bytes-changed-back-through-a-map-go-unnoticed.md) | Mended where pages can be written back, also in sandboxes and on volatile overlays. Refusing mapped files was built and undone. The entry shows that no fix is possible on tmpfs, for a map on a network file system's server, or in a sandbox that hides all. Network file systems were tried only by FUSE |
| [Engines share KV across a change of weights that leaves no trace](../bugs/fixed/bug-engines-share-kv-across-a-small-change-of-weights.md) | Mended in part. Distrusting every mount, and a digest of the tensors, were tried and not kept. The entry says what is impossible. Edits in a hub's cache are now seen, but for three narrow kinds: the entry says why each looks like ordinary use |
| [The built-in `starve` collapses on real processes](../bugs/open/bug-steady-pushes-collapse-a-busy-receiver.md) | Mended in part. Ignoring marks was built and undone, since it failed loads that had passed |
| [A little loss sheds calls of several packets, in sessions that begin under it](../bugs/fixed/bug-a-little-loss-sheds-calls-of-several-packets.md) | Mended up to 5% of loss without jitter, at a cost in some overloads. At 10% a link loses as much as the rule takes for a full buffer |
| [A backlog of small long messages feeds itself, until thousands fail](../bugs/fixed/bug-a-backlog-of-pages-feeds-itself.md) | Mended in part. A message costs less behind a backlog, but not little enough |
| [Streams end when their thread cannot make all their calls in time](../bugs/fixed/bug-streams-end-on-a-saturated-thread.md) | Mended in part. Holding pulls, limiting opens and pacing them each failed, or slowed healthy calls |
| [An overloaded receiver that does not know its link's rate finishes less than fits](../bugs/open/bug-an-overloaded-receiver-finishes-less-than-fits.md) | Several rules were built. One halved it and failed five other tests. A better one did not cure it either, and would break the promise of a packet every 50 ms |
| [The shrunk `relapse` sheds steps, which its scenario does not allow](../bugs/open/bug-a-shrunk-relapse-sheds-steps.md) | A rise that other fixes had caused is mended. Further rules were built, and gained little or left more calls unknown |
| [Bursts of long requests that run into each other are refused in part](../bugs/fixed/bug-bursts-that-run-into-each-other-are-refused.md) | Five rules were built. Two pass its test, and fail longer runs of bursts |
| [Long requests that have no time to wait get the same caller's short calls refused](../bugs/fixed/bug-hasty-long-requests-take-short-calls-room.md) | Two rules were built, and each harmed another load |
| [Behind a bottleneck of 200 Mbit/s or less, a host that knows a faster link fills it with turns](../bugs/fixed/bug-turns-fill-a-very-slow-bottleneck.md) | Removing the floor cured the errors, and lengthened other stalls |
| [While 4,096 different names hang in the resolver, a call by a new name fails](../bugs/open/bug-a-new-name-waits-while-4096-lookups-hang.md) | Mended in part. Three ways to take a thread back were tried outside the library |
| [Senders that keep their own slow link full get a long message from a fast one refused](../bugs/open/bug-slow-senders-keep-a-fast-one-out.md) | Mended in part. The fix can fail the slow senders |
| [Ambient delay of about half a second still sheds calls](../bugs/fixed/bug-half-a-second-of-ambient-delay-sheds-calls.md) | Mended in part. Further rules helped at one delay and harmed at another |
| [After a cut, a window that slow handlers fill opens too slowly, and calls are shed](../bugs/fixed/bug-slow-handlers-keep-a-cut-window-small.md) | Three rules were built, and each harmed an overload |
| [Heavy loss amid jitter passes for an overflow, and calls are shed](../bugs/fixed/bug-heavy-loss-amid-jitter-passes-for-an-overflow.md) | Caused by another fix. A cure was built and undone, since it hid real overflows |
| [An overloaded port now and then still sheds a few calls to other hosts](../bugs/fixed/bug-a-deep-overloaded-port-now-and-then-sheds-other-calls.md) | Mended in part. The last fix had to be narrowed |
| [Amid jitter, an overloaded port with a shallow buffer sheds some calls to other hosts](../bugs/fixed/bug-a-shallow-overloaded-port-amid-jitter-sheds-other-calls.md) | Six rules were built, and each harmed another load or cured too little |
| [On a long path, calls are still shed seconds after an overload](../bugs/fixed/bug-a-long-path-sheds-calls-after-an-overload.md) | Mended up to 80 ms of path, and nearly at 150. A cure for the case of jitter harmed another load |
| [A burst at a busy host amid heavy jitter can stall for over 500 ms, or fail calls](../bugs/fixed/bug-a-pressed-host-amid-jitter-stalls-or-fails-calls.md) | Mended in part. Of three more changes two were no better, and one failed calls in real runs |
| [A pressed host yields its link to a neighbour's queue, and long messages fail](../bugs/fixed/bug-a-pressed-host-yields-to-a-neighbours-queue.md) | Five cures were built, and each mends the load. One trips a test, and the other four harm receivers that share a slow uplink |
| [A neighbour's marks starve a sender with jitter](../bugs/fixed/bug-a-neighbours-marks-starve-a-sender-with-jitter.md) | A floor for the window cured most of it, and broke two tests of slow uplinks. Allowing for each flow's own jitter cured most of it too, and harmed as many other loads as it helped |
| [Jitter beside a neighbour's queue sheds a host's short calls](../bugs/fixed/bug-jitter-beside-a-neighbour-sheds-calls.md) | Mended in part. Learning the jitter sooner stops the shedding, but leaves half again as many calls unknown in overloads |
| [An outage just after congestion passes for an overload](../bugs/fixed/bug-an-outage-after-congestion-passes-for-an-overload.md) | Found by the last audit. Of two changes, one cures it and fails six tests of overloads, and the other gains nothing |
| [When a partition heals, a busy caller's calls end after 2 s](../bugs/fixed/bug-calls-end-late-when-a-partition-heals.md) | Mended in part. An earlier guard gained nothing, and a shorter grace left more calls unknown |
| [A handler was told of more time than it had](../bugs/open/bug-a-handler-was-told-of-more-time-than-it-had.md) | Two fixes were built, and each broke another promise |
| [A transfer cannot tell a long load from a dead end](../bugs/open/bug-a-transfer-cannot-tell-long-load-from-a-dead-end.md) | Mended in part. In the rest two promises contradict each other |
| [A call that was lost in an overload or an outage waits 0.55 to 1.9 s](../bugs/open/bug-lost-call-waits-for-its-retry.md) | Earlier retries, other budgets and more room for retries were built, and cured no case. In part of it the link allows no cure |
| [A sender that keeps a small port full shuts out one with jitter](../bugs/open/bug-a-full-port-shuts-out-a-sender-with-jitter.md) | Several cuts were built. The best cured a third of the loads that stalled, and a healthy sender could be slowed |
| [Thousands of short messages at one instant wait 0.8 s](../bugs/open/bug-burst-of-short-messages-waits.md) | Two cures were built. One passes its test, at three times the processor time, and fails other loads |
| [While a server catches up after a pause, some calls are overtaken for half a second](../bugs/fixed/bug-calls-are-overtaken-while-a-server-catches-up.md) | Five changes were built. The one that cures it leaves far more calls unknown at an overloaded server |
| [Thousands of long messages that wait for memory can go over 500 ms without a byte](../bugs/open/bug-a-backlog-beyond-the-memory-stalls.md) | Two constants were changed, and each harmed other loads |
| [Grants overflow the port](../bugs/open/bug-grants-overflow-the-port.md) | Mended in part. Some hundreds of packets are still lost on idle cores, and about 2,000 on busy ones. Three more rules did not reach the aim |
| [A crowd of transfers wastes most of a slow link whose rate is not known](../bugs/open/bug-a-crowd-of-transfers-wastes-a-slow-link.md) | Mended in part. A shared window was built. It fell short, or else slowed pushes to a slow disk twelvefold |
| [Behind a lasting backlog a waiting message gets a packet far less often than promised](../bugs/open/bug-turns-are-rare-behind-a-lasting-backlog.md) | Caused by the fix for pages. Turns every 47 ms were built, and failed three quarters of a burst at a busy host |
| [On two crowded links, stalls and drops are over what their tests aim at](../bugs/open/bug-crowded-links-miss-their-aims.md) | Several rules were built, and none met the aims |
| [An overload of short calls of over 2 KB is not shed](../bugs/fixed/bug-an-overload-of-calls-of-over-2-kb-is-not-shed.md) | Two cures were built. One breaks the test that a large head gets through, and the other queues small calls behind larger ones |
| [Jitter hides an overflowing port, and its calls end unknown](../bugs/fixed/bug-jitter-hides-an-overflowing-port.md) | Mended in part. A cure for calls of over 2 KB, which was not kept, also mends the case of responses. For a link that loses a quarter of its packets two changes were built. Neither cured it, and together they shed calls on lossy links. The rest was not traced |
| [An overload leaves more calls unknown than it once did](../bugs/fixed/bug-an-overload-leaves-more-calls-unknown.md) | Caused in part by other fixes. Several rules were built, and each gained little or harmed another load |
| [Jitter at every port stalls messages for up to a second](../bugs/fixed/bug-jitter-at-every-port-stalls-messages.md) | Mended in part. Further rules helped some seeds and harmed others, or looked like chance |
| [The short calls of `incast` miss Fast on plain hosts, and without priority queues](../bugs/open/bug-an-incast-misses-fast.md) | Traced to late wakings in the simulator, and no worse than at 416700f. Polling, built only there, made it worse. The case of tuned hosts without priorities was **not attempted** |
| [A congested caller loses a call to a server that restarted seconds before](../bugs/fixed/bug-restart-costs-a-congested-caller-a-call.md) | Mended in part. Handshakes for all calls add to the bottleneck |
| [A failure in the middle of a long message reaches the client as `INTERNAL`](../bugs/open/bug-a-failure-in-a-long-message-was-internal.md) | Mended in part. A reset lost the status, and each other way breaks another promise |
| [Short of descriptors, calls through `proxy out` can stall each other](../bugs/open/bug-calls-that-share-a-connection-stall-each-other.md) | Refusing to share was built, and fails calls that could be served |
| [A long call fails if its handler begins by blocking its runtime's only thread](../bugs/fixed/bug-a-long-call-dies-if-it-blocks-its-only-thread.md) | A cure was built, and doubles the calls of every quick one |
| [The child of a killed process can keep its draft locked](../bugs/open/bug-an-orphan-keeps-a-draft-locked.md) | Mended for an ordinary `fork`. A lock that only a memory map holds was built and undone: on an overlay it let two writers share a draft |
| [A resume on a network file system copies its draft, and without room for that begins anew](../bugs/open/bug-a-resume-in-a-shared-folder-copies-its-draft.md) | Caused by the fix for hosts that share no locks. Resuming in place lets copies of a machine commit a mix. Moving the draft piece by piece needs no room, but is still a copy, and loses a part if it is killed |
| [A panic hook that is set just as a Tokio runtime is first used can be lost](../bugs/fixed/bug-a-panic-hook-is-lost-while-a-runtime-is-asked.md) | A probe with no panic knew only some runtimes. The cure is not stable in Rust |
| [An outsider that outruns a caller's hellos and first frame can have responses sent to a third party](../bugs/open/bug-an-outsider-passes-for-a-router.md) | Mended in part. In the rest it sends what a NAT would. Three more ways were weighed, and not built |
| [A session's first call ends "unknown" if its server closes just after the handshake](../bugs/fixed/bug-a-first-call-that-crosses-a-goodbye-ends-unknown.md) | Three cures were tried. They trip the shrunk relapse, break rule K7 or need a server that lingers |
| [A call that has waited nearly all of its time for a successor can end "unknown"](../bugs/open/bug-a-call-that-waited-for-a-successor-ends-unknown.md) | Mended for a request whose last chunk has not left. Once it has, only the server can say, and a larger margin would only move the limit |
| [If a whole goodbye is lost, its caller's next call ends "unknown"](../bugs/fixed/bug-a-goodbye-that-is-all-lost-costs-the-next-call.md) | Mended for one lost packet. With all lost it cannot be told from a crash |
| [A drain can end before a lost answer is asked for again](../bugs/fixed/bug-a-drain-ends-before-a-lost-answer-is-asked-for.md) | Found by the last audit. A longer wait passes its test, but only moves the limit. Waiting for acknowledgements was **not attempted** |
| [One of dozens of suspects is refused for over a second after its return, behind two dead paths](../bugs/open/bug-one-of-many-suspects-returns-late.md) | Quicker probes were built, and break the bound on packets to dead peers |
| [A caller with 7% of loss, one of whose peers is behind a neighbour's queue, can have a call to another host shed](../bugs/fixed/bug-a-lossy-caller-beside-a-neighbour-sheds-a-call.md) | Mended in part. Of three more attempts two gained little or nothing, and one harmed another load |

## What the fixes cost

All is against 416700f, and includes [the first](what-the-first-fixes-cost.md), [second](what-the-second-fixes-cost.md) and [third fixes' costs](what-the-third-fixes-cost.md). Each bug's entry has its own.

### Speed

Old and new ran in turn on a VM of 32 AMD EPYC cores that ran nothing else. The new is 4485740, and later code is measured below. A round has three runs of the main job. Figures are the medians of four calm rounds, and the range of all twelve runs.

    unshare -Ur lanebreak figures default --quick --runs 3 --transports lanebreak
    lanebreak lab incast --seed N                    # 61 to 64
    lanebreak lab starve --hosts plain --seed N      # and tuned

| | 416700f | 4485740 |
|---|---|---|
| The main job: **flood P99, us** | **1,399** (1,281 to 1,580) | **1,732** (1,573 to 2,029, and once **15,822**) |
| quiet P99, us | 1,445 (1,083 to 1,724) | 1,673 (1,318 to 2,122) |
| goodput, Gbit/s | 8.98 (8.93 to 9.12) | 8.93 (8.75 to 9.03) |
| processor time a step, us | 1,350 (1,198 to 1,411) | 1,454 (1,382 to 1,551) |
| `incast`: flood P99 over the lone median | 4.0 to 5.8 | 4.3 to 6.8 |
| packets that the switches dropped | 5,017 to 14,341 | none |
| `starve`: failed calls of some 27,000 | 5,914 to 8,864 | none |
| longest stall, ms | 51 to 128 | 111 to 204 |
| with tuned hosts: failed calls | 20,359 to 23,273 | none |

So the main job's flood P99 is 24% longer, and earlier series gave 26 to 38%. Its quiet P99 is 16% longer, and a step takes 8% more processor time. The run of 15.8 ms is the second such since the fixes, and was not traced.

The main job was measured likewise in two later series, each on a calm VM of its own. The second has every change to the two lanes. No call failed.

| | 416700f | ba20095 | 416700f | 06ef15c |
|---|---|---|---|---|
| **Flood P99, us** | 1,487 (1,390 to 1,630) | **1,950** (1,631 to 3,463) | 1,418 (1,274 to 1,572) | **1,973** (1,662 to 2,768) |
| Quiet P99, us | 1,518 (1,302 to 1,785) | 1,636 (1,527 to 2,090) | 1,525 (1,317 to 1,879) | 1,632 (1,512 to 2,216) |
| Goodput, Gbit/s | 8.96 (8.84 to 9.05) | 8.94 (8.82 to 9.04) | 8.97 (8.81 to 9.03) | 8.93 (8.81 to 9.02) |
| Processor time a step, us | 1,396 (1,320 to 1,546) | 1,493 (1,425 to 1,571) | 1,397 (1,345 to 1,474) | 1,513 (1,455 to 1,605) |

There the flood P99 is 31% and **39%** longer. The spread is too wide to say whether the fixes between those two commits added to it.

Five more rounds, at ca30a83, met a hypervisor that kept the cores waiting for 212 to 539 s in each. The main job's figures were not kept. TCP ran beside neither series.

| Heavily contended | 416700f | ca30a83 |
|---|---|---|
| `incast`: runs that kept Fast | none | none |
| runs with failed calls | 4 | 5 |
| `starve`: runs with failed calls | 5 | 4 |
| with tuned hosts: failed calls | 24,000 to 26,200 | 6,300 to 22,400 |
| runs with a stall of 500 ms | 2 | 2 |

Elsewhere, from a few runs each, in a test build or on a busy machine:

- Small gRPC calls through the proxies are about 15% fewer, and uploads of long messages to grpcio take 9 to 31% longer.
- A Tokio handler on a runtime that is full of other tasks serves about a quarter fewer calls. A slow one serves [up to two thirds fewer](../bugs/fixed/bug-calls-end-late-when-a-partition-heals.md#cost) while a task of that runtime waits for a call.
- An asyncio server's loop spends [about a third more](../bugs/fixed/bug-a-coroutine-began-late-or-was-said-to-have-run.md#cost) on a call to a plain function, and a seventh more on one to a coroutine.
- In a folder on a network file system or FUSE, each transfer [lists the folder](../bugs/fixed/bug-hosts-that-share-no-locks-share-a-draft.md#cost), so filling it takes quadratic time: a commit took 98 ms among 100,000 files, for 4.7 among none. Each resume there copies its draft.
- A push from tmpfs takes half as long again. Committing 2,000 small files there takes 0.2 to 0.4 s, for 0.1. On ext4 that takes no longer.
- An engine with a connector hashes its weights as it starts, twice if they are local and once if they are a hub's. At the measured 1.5 GB/s, twice 140 GB is about 180 s of a core, in each rank that loads them. Any vLLM or SGLang beside the package imports its plugin, in about 30 ms.

Not measured: [two atomic operations](../bugs/fixed/bug-a-closed-endpoint-keeps-its-descriptors.md#cost) for each system call, and [a second rename](../bugs/fixed/bug-a-folder-renamed-in-the-instant-of-a-commit-gets-the-file.md#cost) in each commit, which on a mounted object store is a second copy.

### Availability

| What got worse | Entry |
|---|---|
| A server must be restarted after its folder is renamed or mounted over. One that may not look at its path needs `/proc`, and after `chroot` an `inotify` instance | [entry](../bugs/fixed/bug-a-server-that-cannot-look-misses-a-mount.md) |
| A push whose order among its rivals cannot be known fails | [entry](../bugs/fixed/bug-an-earlier-push-inherited-a-later-ones-object.md) |
| A transfer that gets nothing through ends after ten minutes or an hour, even if load is the cause | [entry](../bugs/open/bug-a-transfer-cannot-tell-long-load-from-a-dead-end.md) |
| `proxy out` refuses uploads to gRPC's C core in a sandbox that forbids its standby, and cuts one before a message of over 16 MiB that finds no room. One of over 1,040 MiB always fails. `--no-standby` lets both pass | [entry](../bugs/fixed/bug-grpcio-took-a-cut-upload-for-a-whole-one.md) |
| The handler of such an upload is told of 1.2 s more than it has | [entry](../bugs/fixed/bug-grpcio-took-a-cut-upload-for-a-whole-one.md) |
| A gRPC server that ignores `proxy out` for 1.4 s loses its open calls | [entry](../bugs/fixed/bug-a-frozen-server-behind-the-proxies-went-unnoticed.md) |
| Weights that cannot be identified share no KV without a `weights_tag`. That includes all that the plugin did not see, as under SGLang with Ray, or a `VLLM_PLUGINS` that leaves it out | [entry](../bugs/fixed/bug-engines-share-kv-across-a-small-change-of-weights.md) |
| With a quarter of packets lost amid jitter, most short calls can be shed | [entry](../bugs/fixed/bug-heavy-loss-amid-jitter-passes-for-an-overflow.md) |
| Some overloads leave more calls *unknown*: five times as many at callers that are paused half the time | [entry](../bugs/fixed/bug-an-overload-leaves-more-calls-unknown.md) |
| Some overloads of new sessions with calls of over 2 KB leave up to two fifths of them *unknown*, for almost none before that fix | [entry](../bugs/fixed/bug-a-little-loss-sheds-calls-of-several-packets.md#review) |
| An engine that downloads its model shares nothing until it restarts, if another process opens those weights first | [entry](../bugs/fixed/bug-engines-share-kv-across-a-small-change-of-weights.md) |
| A caller that is behind with its timers leaves about an eighth more calls *unknown* | [entry](../bugs/fixed/bug-calls-end-late-when-a-partition-heals.md) |
| A long request that has waited, and would have become whole in its last 15 ms, ends *not executed* | [entry](../bugs/fixed/bug-a-call-that-waited-was-withdrawn-too-late.md) |
| Letting fast senders in can fail the calls of slow ones | [entry](../bugs/open/bug-slow-senders-keep-a-fast-one-out.md) |
| Behind a lasting backlog a message gets a packet every 150 to 360 ms, for 50 | [entry](../bugs/open/bug-turns-are-rare-behind-a-lasting-backlog.md) |
| A crowd of transfers uses less of a slow link | [entry](../bugs/open/bug-a-crowd-of-transfers-wastes-a-slow-link.md) |
| On a network file system, a file's second reading fetches it again | [entry](../bugs/fixed/bug-bytes-changed-back-through-a-map-go-unnoticed.md) |
| A child of `fork` cannot write to a draft that its parent opened | [entry](../bugs/open/bug-an-orphan-keeps-a-draft-locked.md) |
| Behind source NAT a new session waits 100 to 300 ms | [entry](../bugs/fixed/bug-a-rewritten-address-failed-calls-with-short-timeouts.md) |
| A push whose last sync outlasts its server's drain or close has to go on at the next server | [entry](../bugs/fixed/bug-a-draining-server-committed-a-cancelled-push.md) |
| A drain can take two seconds longer | [entry](../bugs/fixed/bug-a-drain-did-not-wait-for-one-way-handlers.md) |
| An endpoint may hold 224 MiB more | [entry](../bugs/fixed/bug-a-burst-of-answers-is-refused.md) |

### Formats

The wire is version 2, and does not talk to version 1. The calls of streams and transfers have changed, as have the connectors' keys, so their caches start cold once. A goodbye is four packets, for one. A draft has a second name for the instant of its commit. In a folder that hosts share, drafts have other names, and all those hosts need this version.
Two settings were added as ways round the refusals above: `weights_tag` and `proxy out --no-standby`. [The changelog](what-the-fixes-changed-for-users.md) has each change.

## The original reproductions

The reviews' own tests, 97 of them, ran once and unchanged at 4485740, and again at ed275c3, with the same result: **93 hold, and four fail.** Two of those speak to a stream in the old envelope, and hold once they use the new one, with no assertion changed. The other two are open bugs.
Those of storage, streams and the second review all hold on the final code, with that envelope.
In an earlier run with it, **streams-4 failed once**. [A cause that gives the same failure](../bugs/fixed/bug-a-backlog-of-short-messages-held-up-proxy-out.md) has since been found, and mended. Whether it was that run's is not known.
The remaining eight are commands, and scenes of [the last audit](the-last-audit.md). A reproduction can hold while its bug stays open for a neighbouring case: 94 findings are mended, and 11 have an open entry.

| Finding | Its reproduction | Its entries |
|---|---|---|
| storage-1 | holds | [After a failed sync, running `cp` again confirmed bytes that were not on disk](../bugs/fixed/bug-a-copy-was-confirmed-after-its-write-back-failed.md): mended |
| storage-2 | holds | [A push landed in a folder that had been renamed, and replaced the file there](../bugs/fixed/bug-a-push-landed-in-a-renamed-folder.md): mended |
| storage-3 | holds | [A transfer never ended behind a blocked bulk port, a small MTU or a disk that hung](../bugs/fixed/bug-transfer-never-ended.md): mended |
| storage-4 | holds | [Values that came with metadata made a cache hold memory without bound](../bugs/fixed/bug-cache-pinned-metadata.md): mended |
| storage-5 | holds | [A draft that was a hard link, or another user's file, was written in place](../bugs/fixed/bug-a-planted-draft-was-written-in-place.md): mended |
| storage-6 | holds | [A pull to `/dev/null` replaced the device with a regular file](../bugs/fixed/bug-a-pull-replaced-a-device.md): mended |
| storage-7 | holds | [An earlier push replaced a later, confirmed one](../bugs/fixed/bug-an-earlier-push-inherited-a-later-ones-object.md): mended |
| storage-8 | holds | [Where file times are whole seconds, a pull returned a mix of two versions](../bugs/fixed/bug-whole-second-file-times-hid-a-new-version.md): mended |
| storage-9 | holds | [An idle server kept a dead push's draft locked for ever](../bugs/fixed/bug-idle-server-kept-a-dead-draft.md): mended |
| storage-10 | holds | [With no key, the metrics port used up a server's memory or its descriptors](../bugs/fixed/bug-metrics-port-exhausted-the-server.md): mended |
| storage-11 | holds | [After a SIGHUP, a key that had left the file was accepted for ever](../bugs/fixed/bug-removed-key-accepted-after-sighup.md): mended |
| storage-12 | holds | [A want of file descriptors failed transfers](../bugs/fixed/bug-want-of-descriptors-failed-transfers.md): mended |
| storage-13 | holds | [A server whose log had gone died at SIGHUP, and did not drain at SIGTERM](../bugs/fixed/bug-server-died-with-its-log.md): mended |
| storage-14 | holds | [A restarted cache stored a value under another's key](../bugs/fixed/bug-cache-value-under-anothers-key.md): mended |
| streams-1 | holds | [`proxy in` dropped a client's connection, and a retry ran a handler twice](../bugs/fixed/bug-proxy-in-dropped-a-connection-and-a-handler-ran-twice.md): mended |
| streams-2 | holds | [A call whose handler ran was labelled `not-executed`](../bugs/fixed/bug-a-handler-that-ran-was-labelled-not-executed.md): mended |
| streams-3 | holds | [Streams stopped for good, with no error, when 1 MiB could not cross in 1.9 s](../bugs/fixed/bug-streams-stopped-for-good-on-a-slow-link.md): mended |
| streams-4 | holds, but **failed in one run** of 119 | [One client stalled or ended every other client's calls at `proxy out`](../bugs/fixed/bug-one-client-stalled-all-others-at-proxy-out.md): mended; [A backlog of short messages held up all of `proxy out`](../bugs/fixed/bug-a-backlog-of-short-messages-held-up-proxy-out.md): mended |
| streams-5 | holds | [A cut item was delivered as whole when a `Receiver` was passed on](../bugs/fixed/bug-a-cut-item-was-passed-on-as-whole.md): mended |
| streams-6 | holds | [A handler that called `finish()` was dropped, and its client was told that all went well](../bugs/fixed/bug-a-handler-that-finished-its-responses-was-dropped.md): mended |
| streams-7 | holds | [One call made a gRPC server allocate 73 times its length, and another made it panic](../bugs/fixed/bug-one-call-made-a-grpc-server-allocate-or-panic.md): mended |
| streams-8 | fails as written, holds adapted | [A member made one stream hold memory without bound](../bugs/fixed/bug-one-stream-held-memory-without-bound.md): mended |
| streams-9 | holds | [An overload at the server ended streams whose ends both lived](../bugs/fixed/bug-an-overloaded-server-ended-live-streams.md): mended |
| streams-10 | fails as written, holds adapted | [A client ended a cut stream after up to 2.5 s](../bugs/fixed/bug-a-cut-stream-ended-late.md): mended |
| streams-11 | holds | [A long call failed at 1.9 s if its handler computed before its first `await`](../bugs/fixed/bug-a-long-call-died-if-its-handler-computed-first.md): mended |
| streams-12 | holds | [A stream died if the future that opened it was not polled for two seconds](../bugs/fixed/bug-a-stream-died-while-its-opening-was-not-polled.md): mended |
| streams-13 | holds | [`proxy in` never exited on SIGTERM while a silent connection was open](../bugs/fixed/bug-proxy-in-never-exited-beside-a-silent-connection.md): mended |
| streams-14 | holds | [With `handler_on`, a stream's handler started after its stream had timed out](../bugs/fixed/bug-a-streams-handler-started-after-its-timeout.md): mended |
| python-1 | holds | [After a server was forked anew, a stalled push destroyed a later one, and a pull mixed two versions](../bugs/fixed/bug-forked-servers-drew-the-same-tickets.md): mended |
| python-2 | holds | [One HTTP request could kill a decode engine, and a few hundred could use up its memory](../bugs/fixed/bug-vllm-client-killed-or-filled-a-decoder.md): mended |
| python-3 | holds | [One exception made an `AsyncEndpoint` deaf, and other calls on its loop never ended](../bugs/fixed/bug-python-loop-went-deaf.md): mended |
| python-4 | holds | [An exception that could not be put in words ended the serving](../bugs/fixed/bug-python-wordless-exception-ended-serving.md): mended |
| python-5 | holds | [In Python, a stream looked complete after one wait for an item was given up](../bugs/fixed/bug-python-cut-stream-looked-complete.md): mended |
| python-6 | holds | [A buffer was still written after Ctrl-C had ended its call](../bugs/fixed/bug-python-buffer-written-after-ctrl-c.md): mended |
| python-7 | holds | [A decoder loaded the KV of another adapter that had the same name](../bugs/fixed/bug-vllm-loaded-another-adapters-kv.md): mended |
| python-8 | holds | [On a busy host, a Python call that had lent a buffer ended late](../bugs/fixed/bug-lent-buffer-came-back-late.md): mended |
| python-9 | holds | [One HTTP request could kill a decode engine, and a few hundred could use up its memory](../bugs/fixed/bug-vllm-client-killed-or-filled-a-decoder.md): mended |
| python-10 | holds | [An endpoint never served once its first `handle()` had raised](../bugs/fixed/bug-python-never-served-after-a-refused-handler.md): mended |
| python-11 | holds | [Absurd messages and arguments crashed the interpreter](../bugs/fixed/bug-python-absurd-messages-crashed.md): mended |
| second-1 | holds | [A member answered the calls between two other hosts, without seeing their packets](../bugs/fixed/bug-a-member-answered-for-another-host.md): mended |
| second-2 | holds | [An earlier push replaced a later, confirmed one](../bugs/fixed/bug-an-earlier-push-inherited-a-later-ones-object.md): mended |
| second-3 | holds | [A stream or long call to a plain method ran that handler twice, or without end](../bugs/fixed/bug-a-stream-ran-a-plain-handler-twice.md): mended |
| second-4 | holds | [A cancelled transfer replaced its file afterwards](../bugs/fixed/bug-a-cancelled-transfer-replaced-its-file-afterwards.md): mended |
| second-5 | holds | [A pull that had found an empty object emptied a newer copy](../bugs/fixed/bug-a-pull-emptied-a-newer-copy.md): mended |
| second-6 | holds | [A file that gives its length as 0 was copied as empty, with success](../bugs/fixed/bug-a-file-of-proc-was-copied-as-empty.md): mended |
| second-7 | holds | [300 KB of compressed headers took nearly 2 GiB in the proxies](../bugs/fixed/bug-compressed-headers-exhausted-the-proxies.md): mended |
| second-8 | holds | [If the wall clock steps back while a server is paused, handlers start after their deadlines](../bugs/fixed/bug-a-clock-that-steps-back-starts-handlers-late.md): mended |
| second-9 | holds | [With `panic = "abort"`, awaiting a call on a Tokio runtime without I/O aborts the process](../bugs/fixed/bug-a-runtime-without-io-aborts-the-process.md): mended |
| second-10 | holds | [Beyond 4,022 running calls a server ignored its caller](../bugs/fixed/bug-a-server-ignored-calls-beyond-four-thousand.md): mended; [Streams end when their thread cannot make all their calls in time](../bugs/fixed/bug-streams-end-on-a-saturated-thread.md): **open** |
| second-11 | holds | [A push failed with the new contents in place](../bugs/fixed/bug-a-failed-push-had-replaced-its-file.md): mended |
| second-12 | holds | [The 16th quick restart failed a push, and blamed its object](../bugs/fixed/bug-sixteenth-restart-failed-a-push.md): mended |
| runtime-1 | holds | [A burst of requests makes the endpoint's own calls end up to 0.7 s late](../bugs/fixed/bug-a-burst-of-requests-makes-calls-end-late.md): mended |
| runtime-2 | holds | [On a runtime full of the application's tasks, a call ends 0.5 s after a timer does](../bugs/fixed/bug-a-call-ends-long-after-a-timer-on-a-full-runtime.md): mended |
| runtime-3 | holds | [One failed start of a thread stops all name lookups for good](../bugs/fixed/bug-one-failed-thread-stops-all-lookups.md): mended |
| runtime-4 | holds | [A call on a closed endpoint can hang for ever](../bugs/fixed/bug-a-call-on-a-closed-endpoint-hangs.md): mended |
| runtime-5 | holds | [A tower service starts after its deadline, or is "executed" without having run](../bugs/fixed/bug-a-tower-service-starts-late-or-is-said-to-have-run.md): mended |
| runtime-6 | holds | [Timers fire at only 16,000 a second while a runtime reads the socket](../bugs/fixed/bug-timers-fire-slowly-while-a-runtime-reads.md): mended |
| runtime-7 | holds | [The deadline guard ignores shorter timeouts, and can be 0.3 s late](../bugs/fixed/bug-the-deadline-guard-ignores-shorter-timeouts.md): mended |
| runtime-8 | holds | [Hanging lookups fail calls to good names](../bugs/fixed/bug-hanging-lookups-fail-calls-to-good-names.md): mended |
| runtime-9 | holds | [While the resolver is down, one slow call loses a live peer](../bugs/fixed/bug-a-live-peer-is-lost-while-the-resolver-is-down.md): mended |
| runtime-10 | holds | [One-way messages never move on from a name's dead address](../bugs/fixed/bug-a-name-never-moves-on-from-a-dead-address.md): mended |
| runtime-11 | holds | [A message's destructor deadlocks the endpoint, closes it, or aborts the process](../bugs/fixed/bug-a-destructor-deadlocks-closes-or-aborts.md): mended |
| runtime-12 | holds | [`connect` ignores its timeout](../bugs/fixed/bug-connect-ignores-its-timeout.md): mended |
| runtime-13 | holds | [`close` can return with a port still bound](../bugs/fixed/bug-close-returns-with-a-port-bound.md): mended |
| runtime-14 | holds | [A request that waits too long for a worker ends "unknown", not "not executed"](../bugs/fixed/bug-a-request-that-never-got-a-worker-ends-unknown.md): mended |
| proto-1 | holds | [A member stalled a server for seconds with 3 MB of cancellations](../bugs/fixed/bug-a-members-call-numbers-stalled-a-server.md): mended |
| proto-2 | holds | [A member made a server hold memory without bound](../bugs/fixed/bug-a-member-held-memory-without-bound.md): mended |
| proto-3 | holds | [A hostile server filled its caller's send queue, and calls to other servers failed](../bugs/fixed/bug-a-server-filled-its-callers-queue.md): mended |
| proto-4 | holds | [With no fault at all, calls are shed because they take 30 ms](../bugs/fixed/bug-slow-calls-are-shed.md): mended |
| proto-5 | holds | [Beyond 4,022 running calls a server ignored its caller](../bugs/fixed/bug-a-server-ignored-calls-beyond-four-thousand.md): mended |
| proto-6 | holds | [Healthy servers with slow handlers were hedged far beyond the budget](../bugs/fixed/bug-slow-servers-were-hedged-beyond-the-budget.md): mended |
| proto-7 | holds | [A member got the calls that were addressed to another server, and answered them](../bugs/fixed/bug-a-member-got-another-servers-calls.md): mended |
| proto-8 | holds | [A handler started long after its call's deadline](../bugs/fixed/bug-a-held-request-starts-after-its-deadline.md): mended |
| proto-9 | holds | [After a pause of 4.3 s a caller trusted a session that was gone](../bugs/fixed/bug-a-paused-caller-trusted-a-lost-session.md): mended |
| proto-10 | holds | [A response that arrived after a server's goodbye undid it](../bugs/fixed/bug-a-late-response-undid-a-goodbye.md): mended |
| known-1 | holds | [A server with many callers does not come back from a pause of half a second](../bugs/fixed/bug-server-does-not-come-back-from-a-pause.md): mended |
| known-2 | holds | [With no fault at all, calls are shed because they take 30 ms](../bugs/fixed/bug-slow-calls-are-shed.md): mended |
| known-3 | holds | [Delay that is not the caller's own queue shuts its window for good](../bugs/fixed/bug-ambient-delay-shuts-the-window.md): mended; [Ambient delay of about half a second still sheds calls](../bugs/fixed/bug-half-a-second-of-ambient-delay-sheds-calls.md): **open** |
| known-4 | holds | [Behind 750 ms of delay no call ever leaves](../bugs/fixed/bug-no-call-leaves-behind-a-long-queue.md): mended |
| known-5 | holds | [One overloaded port sheds the calls to other, idle hosts](../bugs/fixed/bug-one-overloaded-port-sheds-other-calls.md): mended; [An overloaded port now and then still sheds a few calls to other hosts](../bugs/fixed/bug-a-deep-overloaded-port-now-and-then-sheds-other-calls.md): **open** |
| known-6 | **fails** | [A call that was lost in an overload or an outage waits 0.55 to 1.9 s](../bugs/open/bug-lost-call-waits-for-its-retry.md): **open** |
| known-7 | holds | [A suspect that returns behind a cut path is refused for seconds](../bugs/fixed/bug-returning-suspect-is-refused.md): mended |
| known-8 | holds | [A message that only trickles keeps a healthy one from memory](../bugs/fixed/bug-trickling-message-keeps-the-memory.md): mended |
| known-9 | holds | [Early ECN marks make one megabyte miss its deadline on an idle link](../bugs/fixed/bug-early-marks-make-a-message-late.md): mended |
| known-10 | **fails** | [Thousands of short messages at one instant wait 0.8 s](../bugs/open/bug-burst-of-short-messages-waits.md): **open** |
| known-11 | holds | [A congested caller loses a call to a server that restarted seconds before](../bugs/fixed/bug-restart-costs-a-congested-caller-a-call.md): **open** |
| bulk-1 | holds | [Steady shorter traffic starves a long message until it is refused](../bugs/fixed/bug-steady-shorter-traffic-starves-a-long-message.md): mended |
| bulk-2 | holds | [With 1 or 2% of random loss and some jitter, pulls that fit are refused](../bugs/fixed/bug-loss-amid-jitter-refuses-pulls-that-fit.md): mended |
| bulk-3 | holds | [A long request is held so long that its handler cannot finish in time](../bugs/fixed/bug-a-long-request-leaves-its-handler-no-time.md): mended |
| bulk-4 | holds | [Thousands of messages from one sender wait over 500 ms for a byte](../bugs/fixed/bug-thousands-of-messages-from-one-sender-stall.md): mended |
| bulk-5 | holds | [A message that waits for memory never gets it while shorter ones keep coming](../bugs/fixed/bug-a-message-waits-for-memory-for-ever.md): mended |
| bulk-6 | holds | [Without offloads, a sender whose link is full sends its packets again and again](../bugs/fixed/bug-half-sent-batches-are-sent-again.md): mended |
| bulk-7 | holds | [One full interface held up the long messages for all others](../bugs/fixed/bug-one-full-interface-holds-up-the-others.md): mended |
| bulk-8 | holds | [Calls to many dead hosts of the same subnet made calls to a healthy one fail](../bugs/fixed/bug-dead-neighbours-fail-calls-to-a-live-peer.md): mended |
| bulk-9 | holds | [An endpoint silently takes another program's port and datagrams](../bugs/fixed/bug-an-endpoint-takes-another-programs-port.md): mended |
| pages-1 | holds | [A backlog of small long messages feeds itself, until thousands fail](../bugs/fixed/bug-a-backlog-of-pages-feeds-itself.md): **open** |
| pages-2 | holds | [Behind a bottleneck slower than the NIC, waiting messages fill it at the top priority](../bugs/fixed/bug-waiting-messages-fill-a-slower-bottleneck.md): mended |
| pages-3 | holds: `lab incast` dropped nothing in four calm runs, and pages overflowed the kernel's rack by 43 to 300 packets on three seeds, where the aim is under 400. At 8abcd68 two seeds of three had missed it | [Grants overflow the port](../bugs/open/bug-grants-overflow-the-port.md): **open** |
| pages-4 | holds on a calm machine, on four seeds, plain and tuned. **Fails** on a contended one | [The built-in `starve` collapses on real processes](../bugs/open/bug-steady-pushes-collapse-a-busy-receiver.md): **open** |
| audit-1 | holds in the last audit, but the scene `behind` **failed** in the one before | [A server with many callers does not come back from a pause of half a second](../bugs/fixed/bug-server-does-not-come-back-from-a-pause.md): mended; [Some calls are overtaken while it catches up](../bugs/fixed/bug-calls-are-overtaken-while-a-server-catches-up.md): **open** |
| audit-2 | holds: the scene `heal` | [When a partition heals, a busy caller's calls end after 2 s](../bugs/fixed/bug-calls-end-late-when-a-partition-heals.md): **open** |
| audit-3 | holds: the scene `python` | [On a busy host, a Python call that had lent a buffer ended late](../bugs/fixed/bug-lent-buffer-came-back-late.md): mended |
| audit-4 | holds: the scene `suspect` | [A suspect that returns behind a cut path is refused for seconds](../bugs/fixed/bug-returning-suspect-is-refused.md): mended |
| audit-5 | holds: the scene `loss` | [With 1 to 3% of loss across 10 ms, short calls wait most of a second at their caller](../bugs/fixed/bug-loss-across-a-distance-holds-calls-back.md): mended |
| audit-6 | holds: the scene `burst` | [In a burst of 12,000 responses, messages go up to a second without a byte](../bugs/fixed/bug-burst-of-responses-waits-for-late-threads.md): mended |
