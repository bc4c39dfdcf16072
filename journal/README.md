# Journal

Each entry records a design decision or a series of runs: the problem, the options with their numbers, and the wrong guesses. Entries are not
kept up to date, so their rule numbers, names and figures are those of their day. [The guides](../docs/README.md) say what holds now.

Both lanes have been rebuilt once, and *the first version* and *the second* mean before and after that. Neither was released.
To see why the code is as it is, begin with [one scheduler for bulk](one-scheduler-for-bulk.md), [one timeout, one retry budget, one window](one-timeout-one-budget-one-window.md)
and [the thread that waits does the work](the-thread-that-waits.md). An entry that was *overtaken* describes a mechanism or a figure that has since been replaced.

## Long messages: grants and congestion

| Entry | About | Overtaken by |
|---|---|---|
| [One scheduler for bulk](one-scheduler-for-bulk.md) | The bulk lane, rebuilt from published parts | in part, [ambient delay](ambient-delay.md) |
| [Ambient delay](ambient-delay.md) | How the pacer tells its own queue from jitter and from TCP's | |
| [What the bulk lane needs](what-bulk-needs.md) | The ablation, floods with no stated rate, and the sender's queue | |
| [Bulk on busy hosts](bulk-on-busy-hosts.md) | Small sockets, late threads, stalls and random loss | in part, [a cushion](a-cushion-for-late-threads.md) |
| [A cushion for late threads](a-cushion-for-late-threads.md) | How much queue to keep, and what it costs the step | |
| [A grant names its chunks](grants-name-chunks.md) | Why a grant is a set of chunks, and not an offset | in part, [one scheduler](one-scheduler-for-bulk.md) |
| [Four trade-offs, each built both ways](four-trade-offs.md) | Two lanes, the prefix, a learned budget and the system calls, each measured against its rival | in part, [one scheduler](one-scheduler-for-bulk.md) |
| [A step behind its own host's bulk](steps-behind-their-own-bulk.md) | Small bursts at a sender that also makes short calls | |
| [Waiting messages must be cheap](waiting-messages-must-be-cheap.md) | What keeping thousands of messages moving costs | in part, [one scheduler](one-scheduler-for-bulk.md) |
| [Congestion without marks](congestion-without-marks.md) | Shared ports and uplinks with no ECN | [one scheduler](one-scheduler-for-bulk.md) |
| [The budget meets a real network](budget-on-real-machines.md) | Jitter between VMs, taken for a queue | [ambient delay](ambient-delay.md) |
| [Short messages behind long ones](mixed-sizes.md) | Several scheduled priorities | [one scheduler](one-scheduler-for-bulk.md) |
| [Down, not up](down-not-up.md) | Receivers that starved each other by raising their priority | [one scheduler](one-scheduler-for-bulk.md) |
| [Long messages on a host whose cores are all busy](crowded-hosts.md) | Waits for a core, taken for congestion | [one scheduler](one-scheduler-for-bulk.md) |

## Long messages: deadlines and overload

| Entry | About | Overtaken by |
|---|---|---|
| [When deadlines come before "shortest first"](deadlines-before-shortest-first.md) | When a long message passes shorter ones | in part, [one scheduler](one-scheduler-for-bulk.md) |
| [Judging floods, now that only proof refuses early](refusals-only-on-proof.md) | How the black box judges an overload | |
| [A last look at an overload](a-last-look.md) | Refusing by a measured rate | [judging floods, now that only proof refuses early](refusals-only-on-proof.md) |
| [Room to slow down](room-to-slow-down.md) | A margin for that rate | [judging floods, now that only proof refuses early](refusals-only-on-proof.md) |
| [Stalls without faults](stalls-without-faults.md) | A search for loads that starve a message | in part, [one scheduler](one-scheduler-for-bulk.md) |

## Short calls: recovery and overload

| Entry | About | Overtaken by |
|---|---|---|
| [One timeout, one retry budget, one window](one-timeout-one-budget-one-window.md) | The caller, rebuilt so that it comes back from an outage | in part, [congestion is a queue](congestion-is-a-queue.md) |
| [One lossy peer](one-lossy-peer.md) | A window that one peer's losses kept shut | [congestion is a queue](congestion-is-a-queue.md) |
| [Congestion is a queue](congestion-is-a-queue.md) | A loss counts only behind a queue, and only the peers behind it wait. Has the recovery table and every mechanism's ablation | in part, [an overflow persists](an-overflow-persists.md) |
| [An overflow persists](an-overflow-persists.md) | Why one stray loss shut the window for good on busy hosts, and what proves a shallow buffer now | in part, [loss amid jitter](loss-amid-jitter.md) |
| [Loss amid jitter](loss-amid-jitter.md) | Why random loss between busy hosts passed for an overflow, and how jitter is told from a queue | |
| [A busy host answers others first](answers-first.md) | The order in which frames leave, and narrow steps before wide ones | |
| [What thousands of peers cost](a-rush-of-hellos.md) | Hellos after a restart, and the bytes of an idle peer | |
| [An endpoint that closes says so](saying-goodbye.md) | Resets on closing, so that a successor loses no call | |
| [Slack before two seconds](slack-before-two-seconds.md) | Why the timer is 1.9 s | |
| [The last sixteen seeds, and copies in the queue](copies-in-the-queue.md) | Asking before retransmitting | in part, [one timeout](one-timeout-one-budget-one-window.md) |
| [Incasts of short calls](incasts-of-short-calls.md) | Barriers, and short calls that fill a link | [one timeout](one-timeout-one-budget-one-window.md) |
| [A window that would not open](a-window-that-would-not-open.md) | Stalls behind a window for each session | [one timeout](one-timeout-one-budget-one-window.md) |

## Failover

| Entry | About | Overtaken by |
|---|---|---|
| [Dead and slow hosts](dead-and-slow-hosts.md) | Suspects, failing fast and hedging | |
| [Many paths](many-paths.md) | Leaving a dead or congested path by changing the source port | |

## Threads, memory and processor time

| Entry | About | Overtaken by |
|---|---|---|
| [The thread that waits does the work](the-thread-that-waits.md) | Callers send and read for themselves, which saves wakings | |
| [Bulk threads give way](bulk-threads-give-way.md) | Bulk threads yield their core after each turn | |
| [Fewer wakings for a step](fewer-wakings.md) | Looks, polling and a yield | in part, [cheaper when behind](cheaper-when-behind.md) |
| [Cheaper when behind](cheaper-when-behind.md) | Corking, Nagle and a takeover that stuck, and where each aim for the default path stands | |
| [The hottest host](the-hottest-host.md) | Where the time goes at 450,000 calls a second | |
| [The cost of a byte](the-cost-of-a-byte.md) | The cipher, prefetching and batches | |
| [Small pages, and no spare buffer](small-pages.md) | Why buffers use no huge pages | |
| [Scatter and gather](scatter-and-gather.md) | Messages in many buffers, with no extra copy | |
| [Workers of their own for name lookups](lookups-of-their-own.md) | Name lookups that cannot hang a call | |
| [Metrics, spans and the doctor, without slowing a short call](watching-without-slowing.md) | What metrics and spans cost a short call | |
| [A sleeping lane behind the application](sleeping-lanes.md) | Time slices for a lane that sleeps | [the thread that waits](the-thread-that-waits.md) |
| [Following a step from hop to hop](following-a-step.md) | A timeline of one step across 82 processes | in part, [the thread that waits](the-thread-that-waits.md) |
| [A step is its caller's cache misses](a-step-is-cache-misses.md) | A profile of the caller, half wrongly read | [following a step from hop to hop](following-a-step.md) |
| [Cold pages at the first wave](cold-pages-at-the-first-wave.md) | Page faults in the express lane | in part, [the thread that waits](the-thread-that-waits.md) |
| [Memory ahead](memory-ahead.md) | Memory that was reserved at the start | [small pages, and no spare buffer](small-pages.md) |

## Security

| Entry | About | Overtaken by |
|---|---|---|
| [Naming the server](naming-the-server.md) | A hello names its server, so that no call can be redirected | |
| [Bounds on what a member can make a server hold](bounds-on-memory.md) | Dynamic thresholds on what one caller holds | |
| [One member against `serve` and `cache`](exhausting-serve-and-cache.md) | The same for the two commands that serve | |
| [Metadata, key files and fallbacks](metadata-keys-and-fallbacks.md) | Metadata outside the protocol, following the key file, and refused socket options | |

## Streams, transfers, gRPC and KV caches

| Entry | About | Overtaken by |
|---|---|---|
| [Streams as a part of their own](streams.md) | The streams beneath gRPC, made a crate | |
| [Streams on top of calls](grpc-streams.md) | Why the client moves everything | in part, [streams as a part of their own](streams.md) |
| [What a gRPC client is told when something breaks](grpc-statuses.md) | `UNAVAILABLE` only for "not executed" | |
| [tonic under incast, over Lanebreak and over HTTP/2](grpc-incast.md) | The same service on both transports | |
| [Transfers resume by comparing bytes](transfers-resume-by-hash.md) | How much of a draft to believe | |
| [Fencing pushes](fencing-pushes.md) | A stalled push must not replace a later one | |
| [The cache's calls](cache-calls.md) | Tickets, several endpoints, and cold memory | |
| [Moving KV between vLLM's engines](kv-for-vllm.md) | The connector between prefill and decode engines | |

## Python

| Entry | About | Overtaken by |
|---|---|---|
| [A third search of Python](a-third-search-of-python.md) | Wrong KV, a cut stream, and what was found sound | |
| [Returning a lent buffer](returning-a-lent-buffer.md) | Why `call_into` can end late, and a partial cure | |
| [Lending Python's buffers to the lanes](python-buffers.md) | Sending from an array without the GIL | |
| [Who held the GIL](who-held-the-gil.md) | Late results that were the test's own doing | |
| [A wheel that is enough](the-wheel.md) | The command in the wheel, and old Pythons | |
| [How Python waits, and how requests reach it](python-waiting.md) | Futures that Python polls itself | in part, [the thread that waits](the-thread-that-waits.md) |

## The lab and the simulator

| Entry | About | Overtaken by |
|---|---|---|
| [Plain hosts, and TCP at its best](plain-hosts.md) | Measuring the defaults, against TCP with care | |
| [Tuning the peers](tuning-the-peers.md) | What each of TCP's, gRPC's and QUIC's settings gained | |
| [A rack that the kernel runs](a-rack-that-the-kernel-runs.md) | Namespaces, veth and HTB | |
| [A rack for everyone to everyone](a-rack-for-everyone-to-everyone.md) | Switches that keep up with 150,000 calls a second | |
| [The switch's threads](switch-threads.md) | Small packets that never wait for a copy | in part, [following a step from hop to hop](following-a-step.md) |
| [TUN ports](tun-ports.md) | Kernel TCP through the lab's switch | |
| [Stalls, seen from outside](stalls-from-outside.md) | Measuring stalls without asking the transport | |
| [A run that nobody conducts](runs-on-separate-machines.md) | Records with no shared clock or memory | |
| [Traffic that nobody designed](traffic-that-nobody-designed.md) | Random workloads that are known to fit | |
| [Which thread runs on which core](core-placement.md) | Seats for tuned hosts' threads | |
| [Cores that lie near each other](near-cores.md) | A VM that lies on two sockets | |
| [Turns on a shared core](turns-on-a-shared-core.md) | Many polling hosts on one core | |
| [Who ends a service time](service-times.md) | Handlers that take time | the hook that it added is gone |
| [A simulator that can carry 2,400 hosts](simulator-event-loop.md) | One event for a hop, and racks in parallel | |
| [The simulator's threads](the-simulators-threads.md) | Simulated hosts with the library's partitions | |
| [Late hosts in the simulator](late-hosts.md) | The measured costs of waking, sending and faulting | in part, [the simulator's threads](the-simulators-threads.md) |

## Testing

| Entry | About | Overtaken by |
|---|---|---|
| [Checking the checks](checking-the-checks.md) | Making the model, the fuzzers and the swarm fail | |
| [What the swarm and the simulator found](what-the-swarm-found.md) | The first version's bugs, seed by seed | |
| [Two seeds in a million, and the near misses behind them](near-misses.md) | Hunting calls that nearly failed | |
| [What the long fault runs changed](closing-the-fault-table.md) | Faults on real processes | in part, [one scheduler](one-scheduler-for-bulk.md) |
| [One stall of half a second](one-stall-of-half-a-second.md) | A stall that was never reproduced | |
| [What the long checks showed of the first version](the-first-versions-long-checks.md) | Results of the fuzzers, floods, soak, planted bugs and a million seeds | |
| [Tests that failed by chance](tests-that-failed-by-chance.md) | Races in the system and in the tests, two ways for one peer to starve another, and why the tests run one at a time | |
| [Tests that changed in the second version](tests-that-changed-in-the-second-version.md) | An independent verdict on each | |
| [Tests that changed for the release](tests-that-changed-for-the-release.md) | An independent review of each, and remedies for the weaker | |
| [Tests that were replaced](tests-that-were-replaced.md) | An independent verdict on each that the second fixes changed, and on the guides | |

## Audits and reviews

| Entry | About | Overtaken by |
|---|---|---|
| [Where the fixes ended](where-the-fixes-ended.md) | **The account of the final code**: the promises, the open bugs, the costs and the original reproductions | |
| [The promises](the-promises.md) | The 130 promises of 416700f, as an independent review listed them. `lab/audit` judges by this list | |
| [An audit after the first fixes](audit-after-the-first-fixes.md) | Real processes under faults, judged against that list | |
| [A third search of streams and gRPC](a-third-search-of-streams.md) | A reading, and a stress with an oracle under kills, pauses and loss | |
| [An audit with more scenes](audit-with-more-scenes.md) | The commands, the proxies, Python and the connectors, judged likewise | |
| [An audit after the second fixes](audit-after-the-second-fixes.md) | Both parts and the black box, on wire version 2 | |
| [An audit after the third fixes](audit-after-the-third-fixes.md) | Both parts and five layers of the black box, on new seeds | |
| [The last audit](the-last-audit.md) | Both parts, all of the black box, and probes by hand | |
| [The verdict on each promise](the-verdict-on-each-promise.md) | Which of the 130 held, which open bugs break the others, and what judges each | |
| [A thousand generated loads](a-thousand-generated-loads.md) | New seeds of `survey`, the swarm and `recovery`, after the fixes to the window | |
| [A third search of the runtime](a-third-search-of-the-runtime.md) | Lost data and wrong answers in the threads, by reading and by a stress | |
| [A third search of transfers](a-third-search-of-transfers.md) | Transfers, the cache and their commands, read again and stressed on real processes | |
| [Long messages on busy, lossy hosts](long-messages-on-busy-lossy-hosts.md) | A known limit that could no longer be reproduced | |
| [What the first fixes cost](what-the-first-fixes-cost.md) | Speed, availability and formats, against 416700f | in part, [what the second fixes cost](what-the-second-fixes-cost.md) |
| [What the second fixes cost](what-the-second-fixes-cost.md) | The same, for wire version 2 | in part, [what the third fixes cost](what-the-third-fixes-cost.md) |
| [What the third fixes cost](what-the-third-fixes-cost.md) | The same, on a calm machine and on a contended one | in part, [where the fixes ended](where-the-fixes-ended.md) |
| [An audit of the last fixes](audit-of-the-last-fixes.md) | Six separate, busy VMs under faults, with TCP and plain timers beside them. Loss broke Moves. Repeated on the mended code, Moves holds and Ends is still overrun | |
| [A third search of the protocol](a-third-search-of-the-protocol.md) | Wire version 2, read for wrong answers: none, but four lesser bugs. The model and the swarm now close servers | |
| [A last search](a-last-search.md) | What follows a cancellation in streams, tonic and the cache: two wrong answers, both mended | |
| [An audit of the release](audit-of-the-release.md) | Six separate, busy VMs under faults, with TCP beside them. Moves is not kept there | [an audit of the last fixes](audit-of-the-last-fixes.md) |
| [An audit of the second version](audit-of-the-second-version.md) | Millions of calls under faults, with a harness of its own | |
| [Putting the house in order](putting-the-house-in-order.md) | The public API, the field's words, and which duplicates were merged | |
| [A stranger's reading](a-strangers-reading.md) | The README tried and the protocol explained back, by somebody who knew neither | |
| [What a hostile reading of the protocol found](hostile-review.md) | Five bugs, found by reading the first version | |
| [The audit of the first version](audit-of-the-first-version.md) | The black box, promise by promise | [an audit of the second version](audit-of-the-second-version.md) |
| [Earlier audits](earlier-audits.md) | The audits that built the black box | [the audit of the first version](audit-of-the-first-version.md) |
| [Turning each mechanism off](turning-each-mechanism-off.md) | Which of 34 small mechanisms a scenario needs, and why `proto` is still not smaller | |

## Measurements

| Entry | About | Overtaken by |
|---|---|---|
| [The last figures](the-last-figures.md) | Every table behind [performance](../docs/performance.md), 51 and 200 VMs, and the long checks | |
| [The release's figures](the-releases-figures.md) | An earlier candidate, on a Zen 3 | in part, [the last figures](the-last-figures.md) |
| [The release on separate machines](the-release-on-separate-machines.md) | 51 and 200 VMs, a million seeds, and a window that stays shut on busy hosts | [the last figures](the-last-figures.md) |
| [The second version on separate machines](the-second-version-on-separate-machines.md) | 51 VMs, where careful TCP won | in part, [ambient delay](ambient-delay.md) |
| [The second version's first figures](the-second-versions-first-figures.md) | The main job, just after the rebuilding | [performance](../docs/performance.md) |
| [The second baseline](second-baseline.md) | The first version with its defaults, against which the second is measured | |
| [The first version's figures](the-first-versions-figures.md) | Tuned hosts, 25 Gbit/s, gRPC and QUIC | in part, [performance](../docs/performance.md) |
| [The first version at scale](the-first-version-at-scale.md) | 10,000 simulated hosts, 2,400 processes and 51 VMs | in part, [the second version on separate machines](the-second-version-on-separate-machines.md) |
| [Scale before the release](scale-before-the-release.md) | Older runs of the same | [the first version at scale](the-first-version-at-scale.md) |
| [The baseline](baseline.md) | The first commit that did the main job | [the second baseline](second-baseline.md) |

## Open bugs

The [README](../README.md#known-issues) ranks them. A name such as `known-3` is the one that an independent review of 416700f gave a bug, and one such as W5 is from [the list of promises](the-promises.md#weakenings).

| Entry | Found as |
|---|---|
| [When a partition heals, a busy caller's calls end after 2 s](bug-calls-end-late-when-a-partition-heals.md) | audit-2 |
| [A handler is told of more time than it has](bug-a-handler-was-told-of-more-time-than-it-had.md) | an independent review |
| [Ambient delay of about half a second still sheds calls](bug-half-a-second-of-ambient-delay-sheds-calls.md) | known-3 |
| [An overloaded port now and then still sheds a few calls to other hosts](bug-a-deep-overloaded-port-now-and-then-sheds-other-calls.md) | known-5 |
| [A call that was lost in an overload or an outage waits 0.55 to 1.9 s](bug-lost-call-waits-for-its-retry.md) | known-6 |
| [Thousands of short messages at one instant wait 0.8 s](bug-burst-of-short-messages-waits.md) | known-10 |
| [While a server catches up after a pause, some calls are overtaken for half a second](bug-calls-are-overtaken-while-a-server-catches-up.md) | an independent audit |
| [A congested caller loses a call to a server that restarted seconds before](bug-restart-costs-a-congested-caller-a-call.md) | known-11 |
| [A backlog of small long messages feeds itself, until thousands fail](bug-a-backlog-of-pages-feeds-itself.md) | pages-1 |
| [Grants overflow the port](bug-grants-overflow-the-port.md) | pages-3 |
| [The built-in `starve` collapses on real processes](bug-steady-pushes-collapse-a-busy-receiver.md) | pages-4 |
| [An overloaded receiver that does not know its link's rate finishes less than fits](bug-an-overloaded-receiver-finishes-less-than-fits.md) | W5 |
| [A failure in the middle of a long message reaches the client as `INTERNAL`](bug-a-failure-in-a-long-message-was-internal.md) | an independent review |
| [A session's first call ends "unknown" if its server closes just after the handshake](bug-a-first-call-that-crosses-a-goodbye-ends-unknown.md) | an independent review |
| [A call that has waited nearly all of its time for a successor can end "unknown"](bug-a-call-that-waited-for-a-successor-ends-unknown.md) | the black box |
| [The short calls of `incast` miss Fast on plain hosts, and without priority queues](bug-an-incast-misses-fast.md) | W3 |
| [A caller with 7% of loss, one of whose peers is behind a neighbour's queue, can have a call to another host shed](bug-a-lossy-caller-beside-a-neighbour-sheds-a-call.md) | an independent review |
| [On a long path, calls are still shed seconds after an overload](bug-a-long-path-sheds-calls-after-an-overload.md) | an independent review |
| [While 4,096 different names hang in the resolver, a call by a new name fails](bug-a-new-name-waits-while-4096-lookups-hang.md) | an independent review |
| [A panic hook that is set just as a Tokio runtime is first used can be lost](bug-a-panic-hook-is-lost-while-a-runtime-is-asked.md) | an independent review |
| [Bursts of long requests that run into each other are refused in part](bug-bursts-that-run-into-each-other-are-refused.md) | an independent review |
| [A burst at a busy host amid heavy jitter can stall for over 500 ms, or fail calls](bug-a-pressed-host-amid-jitter-stalls-or-fails-calls.md) | an independent review |
| [The shrunk `relapse` sheds steps, which its scenario does not allow](bug-a-shrunk-relapse-sheds-steps.md) | reading the code |
| [An outsider that outruns a caller's hellos and first frame can have responses sent to a third party](bug-an-outsider-passes-for-a-router.md) | an independent review |
| [An overload leaves more calls unknown than it once did](bug-an-overload-leaves-more-calls-unknown.md) | an independent review |
| [A file on tmpfs that goes back and forth through a memory map can be delivered as a mix](bug-bytes-changed-back-through-a-map-go-unnoticed.md) | an independent review |
| [On two crowded links, stalls and drops are over what their tests aim at](bug-crowded-links-miss-their-aims.md) | reading the code |
| [Engines share KV across a change of weights that leaves no trace](bug-engines-share-kv-across-a-small-change-of-weights.md) | an independent review |
| [grpcio's asyncio server takes a cut upload for a whole one](bug-grpcio-took-a-cut-upload-for-a-whole-one.md) | an independent review |
| [Jitter at every port stalls messages for up to a second](bug-jitter-at-every-port-stalls-messages.md) | an independent review |
| [Jitter hides an overflowing port, and its calls end unknown](bug-jitter-hides-an-overflowing-port.md) | reading the code |
| [A little loss sheds calls of several packets, in sessions that begin under it](bug-a-little-loss-sheds-calls-of-several-packets.md) | a neighbouring load |
| [An overload of short calls of over 2 KB is not shed](bug-an-overload-of-calls-of-over-2-kb-is-not-shed.md) | a neighbouring load |
| [Heavy loss amid jitter passes for an overflow, and calls are shed](bug-heavy-loss-amid-jitter-passes-for-an-overflow.md) | an independent review |
| [After a cut, a window that slow handlers fill opens too slowly, and calls are shed](bug-slow-handlers-keep-a-cut-window-small.md) | a generated load |
| [A pressed host yields its link to a neighbour's queue, and long messages fail](bug-a-pressed-host-yields-to-a-neighbours-queue.md) | a generated load |
| [A neighbour's marks starve a sender with jitter](bug-a-neighbours-marks-starve-a-sender-with-jitter.md) | a generated load |
| [Jitter beside a neighbour's queue sheds a host's short calls](bug-jitter-beside-a-neighbour-sheds-calls.md) | a generated load |
| [An outage just after congestion passes for an overload](bug-an-outage-after-congestion-passes-for-an-overload.md) | the black box |
| [Amid jitter, an overloaded port with a shallow buffer sheds some calls to other hosts](bug-a-shallow-overloaded-port-amid-jitter-sheds-other-calls.md) | an independent review |
| [A folder that is renamed in the instant of a commit can still get the new file](bug-a-folder-renamed-in-the-instant-of-a-commit-gets-the-file.md) | an independent review |
| [A server that may not look at its folder's path misses some changes of it](bug-a-server-that-cannot-look-misses-a-mount.md) | an independent review |
| [Hosts whose file system shares no locks can still meet in one draft](bug-hosts-that-share-no-locks-share-a-draft.md) | an independent review |
| [The child of a killed process can keep its draft locked](bug-an-orphan-keeps-a-draft-locked.md) | an independent review |
| [A resume on a network file system copies its draft, and without room for that begins anew](bug-a-resume-in-a-shared-folder-copies-its-draft.md) | an independent review |
| [A crowd of transfers wastes most of a slow link whose rate is not known](bug-a-crowd-of-transfers-wastes-a-slow-link.md) | an independent review |
| [Behind a lasting backlog a waiting message gets a packet far less often than promised](bug-turns-are-rare-behind-a-lasting-backlog.md) | an independent review |
| [A sender that keeps a small port full shuts out one with jitter](bug-a-full-port-shuts-out-a-sender-with-jitter.md) | an independent review |
| [Senders that keep their own slow link full get a long message from a fast one refused](bug-slow-senders-keep-a-fast-one-out.md) | trying [the mended bug of two interfaces](bug-one-full-interface-holds-up-the-others.md) the other way round |
| [Streams end when their thread cannot make all their calls in time](bug-streams-end-on-a-saturated-thread.md) | an independent review, second-10 |
| [A closed endpoint kept its descriptors until it was dropped](bug-a-closed-endpoint-keeps-its-descriptors.md) | an independent review |
| [If a whole goodbye is lost, its caller's next call ends "unknown"](bug-a-goodbye-that-is-all-lost-costs-the-next-call.md) | an independent review |
| [A drain can end before a lost answer is asked for again](bug-a-drain-ends-before-a-lost-answer-is-asked-for.md) | the black box |
| [Short of descriptors, calls through `proxy out` can stall each other](bug-calls-that-share-a-connection-stall-each-other.md) | an independent review |
| [A transfer cannot tell a long load from a dead end](bug-a-transfer-cannot-tell-long-load-from-a-dead-end.md) | an independent review |
| [One of dozens of suspects is refused for over a second after its return, behind two dead paths](bug-one-of-many-suspects-returns-late.md) | an independent review |
| [Thousands of long messages that wait for memory can go over 500 ms without a byte](bug-a-backlog-beyond-the-memory-stalls.md) | an independent review |
| [Long requests that have no time to wait get the same caller's short calls refused](bug-hasty-long-requests-take-short-calls-room.md) | an independent review |
| [Behind a bottleneck of 200 Mbit/s or less, a host that knows a faster link fills it with turns](bug-turns-fill-a-very-slow-bottleneck.md) | an independent review |
| [A long call fails if its handler begins by blocking its runtime's only thread](bug-a-long-call-dies-if-it-blocks-its-only-thread.md) | an independent review |

## Mended bugs

| Entry | Found as |
|---|---|
| [With 1 to 3% of loss across 10 ms, short calls wait most of a second at their caller](bug-loss-across-a-distance-holds-calls-back.md) | audit-5 |
| [In a burst of 12,000 responses, messages go up to a second without a byte](bug-burst-of-responses-waits-for-late-threads.md) | audit-6 |
| [Steady shorter traffic starves a long message until it is refused](bug-steady-shorter-traffic-starves-a-long-message.md) | bulk-1 |
| [With 1 or 2% of random loss and some jitter, pulls that fit are refused](bug-loss-amid-jitter-refuses-pulls-that-fit.md) | bulk-2 |
| [A long request is held so long that its handler cannot finish in time](bug-a-long-request-leaves-its-handler-no-time.md) | bulk-3 |
| [Thousands of messages from one sender wait over 500 ms for a byte](bug-thousands-of-messages-from-one-sender-stall.md) | bulk-4 |
| [A message that waits for memory never gets it while shorter ones keep coming](bug-a-message-waits-for-memory-for-ever.md) | bulk-5 |
| [Without offloads, a sender whose link is full sends its packets again and again](bug-half-sent-batches-are-sent-again.md) | bulk-6 |
| [One full interface held up the long messages for all others](bug-one-full-interface-holds-up-the-others.md) | bulk-7 |
| [Calls to many dead hosts of the same subnet made calls to a healthy one fail](bug-dead-neighbours-fail-calls-to-a-live-peer.md) | bulk-8 |
| [An endpoint silently takes another program's port and datagrams](bug-an-endpoint-takes-another-programs-port.md) | bulk-9 |
| [A server with many callers does not come back from a pause of half a second](bug-server-does-not-come-back-from-a-pause.md) | known-1, audit-1 |
| [With no fault at all, calls are shed because they take 30 ms](bug-slow-calls-are-shed.md) | known-2, proto-4 |
| [Delay that is not the caller's own queue shuts its window for good](bug-ambient-delay-shuts-the-window.md) | known-3 |
| [Behind 750 ms of delay no call ever leaves](bug-no-call-leaves-behind-a-long-queue.md) | known-4 |
| [One overloaded port sheds the calls to other, idle hosts](bug-one-overloaded-port-sheds-other-calls.md) | known-5 |
| [A suspect that returns behind a cut path is refused for seconds](bug-returning-suspect-is-refused.md) | known-7, audit-4 |
| [A message that only trickles keeps a healthy one from memory](bug-trickling-message-keeps-the-memory.md) | known-8 |
| [Early ECN marks make one megabyte miss its deadline on an idle link](bug-early-marks-make-a-message-late.md) | known-9 |
| [Behind a bottleneck slower than the NIC, waiting messages fill it at the top priority](bug-waiting-messages-fill-a-slower-bottleneck.md) | pages-2 |
| [A member stalled a server for seconds with 3 MB of cancellations](bug-a-members-call-numbers-stalled-a-server.md) | proto-1 |
| [A member made a server hold memory without bound](bug-a-member-held-memory-without-bound.md) | proto-2 |
| [A hostile server filled its caller's send queue, and calls to other servers failed](bug-a-server-filled-its-callers-queue.md) | proto-3 |
| [Beyond 4,022 running calls a server ignored its caller](bug-a-server-ignored-calls-beyond-four-thousand.md) | proto-5, second-10 |
| [Healthy servers with slow handlers were hedged far beyond the budget](bug-slow-servers-were-hedged-beyond-the-budget.md) | proto-6 |
| [A member got the calls that were addressed to another server, and answered them](bug-a-member-got-another-servers-calls.md) | proto-7 |
| [A handler started long after its call's deadline](bug-a-held-request-starts-after-its-deadline.md) | proto-8 |
| [Endpoints that closed each other from inline handlers hung](bug-endpoints-that-closed-each-other-hung.md) | an independent review |
| [A child of `fork` could inherit a held lock, and hang](bug-a-forked-child-could-inherit-a-held-lock.md) | an independent review |
| [A call that was kept, and no longer awaited, held slow handlers back for good](bug-a-kept-call-held-slow-handlers-back.md) | an independent review |
| [A thread that stopped while it read the stats held up others](bug-a-stopped-reader-of-stats-held-up-others.md) | an independent review |
| [A turn that lost its core took that time from the requests that it then opened](bug-a-held-up-turn-took-time-from-a-request.md) | an independent review |
| [After a pause of 4.3 s a caller trusted a session that was gone](bug-a-paused-caller-trusted-a-lost-session.md) | proto-9 |
| [A caller that was paused on a long path, or amid moderate jitter, now and then shed calls](bug-a-paused-caller-on-a-slow-path-sheds-calls.md) | an independent review |
| [A response that arrived after a server's goodbye undid it](bug-a-late-response-undid-a-goodbye.md) | proto-10 |
| [After a server was forked anew, a stalled push destroyed a later one, and a pull mixed two versions](bug-forked-servers-drew-the-same-tickets.md) | python-1 |
| [One HTTP request could kill a decode engine, and a few hundred could use up its memory](bug-vllm-client-killed-or-filled-a-decoder.md) | python-2, python-9 |
| [One exception made an `AsyncEndpoint` deaf, and other calls on its loop never ended](bug-python-loop-went-deaf.md) | python-3 |
| [An exception that could not be put in words ended the serving](bug-python-wordless-exception-ended-serving.md) | python-4 |
| [In Python, a stream looked complete after one wait for an item was given up](bug-python-cut-stream-looked-complete.md) | python-5 |
| [A buffer was still written after Ctrl-C had ended its call](bug-python-buffer-written-after-ctrl-c.md) | python-6 |
| [A decoder loaded the KV of another adapter that had the same name](bug-vllm-loaded-another-adapters-kv.md) | python-7 |
| [On a busy host, a Python call that had lent a buffer ended late](bug-lent-buffer-came-back-late.md) | python-8, audit-3 |
| [An endpoint never served once its first `handle()` had raised](bug-python-never-served-after-a-refused-handler.md) | python-10 |
| [Absurd messages and arguments crashed the interpreter](bug-python-absurd-messages-crashed.md) | python-11 |
| [A burst of requests makes the endpoint's own calls end up to 0.7 s late](bug-a-burst-of-requests-makes-calls-end-late.md) | runtime-1 |
| [On a runtime full of the application's tasks, a call ends 0.5 s after a timer does](bug-a-call-ends-long-after-a-timer-on-a-full-runtime.md) | runtime-2 |
| [One failed start of a thread stops all name lookups for good](bug-one-failed-thread-stops-all-lookups.md) | runtime-3 |
| [A call on a closed endpoint can hang for ever](bug-a-call-on-a-closed-endpoint-hangs.md) | runtime-4 |
| [A tower service starts after its deadline, or is "executed" without having run](bug-a-tower-service-starts-late-or-is-said-to-have-run.md) | runtime-5 |
| [Timers fire at only 16,000 a second while a runtime reads the socket](bug-timers-fire-slowly-while-a-runtime-reads.md) | runtime-6 |
| [The deadline guard ignores shorter timeouts, and can be 0.3 s late](bug-the-deadline-guard-ignores-shorter-timeouts.md) | runtime-7 |
| [Hanging lookups fail calls to good names](bug-hanging-lookups-fail-calls-to-good-names.md) | runtime-8 |
| [While the resolver is down, one slow call loses a live peer](bug-a-live-peer-is-lost-while-the-resolver-is-down.md) | runtime-9 |
| [One-way messages never move on from a name's dead address](bug-a-name-never-moves-on-from-a-dead-address.md) | runtime-10 |
| [A message's destructor deadlocks the endpoint, closes it, or aborts the process](bug-a-destructor-deadlocks-closes-or-aborts.md) | runtime-11 |
| [`connect` ignores its timeout](bug-connect-ignores-its-timeout.md) | runtime-12 |
| [`close` can return with a port still bound](bug-close-returns-with-a-port-bound.md) | runtime-13 |
| [A request that waits too long for a worker ends "unknown", not "not executed"](bug-a-request-that-never-got-a-worker-ends-unknown.md) | runtime-14 |
| [A member answered the calls between two other hosts, without seeing their packets](bug-a-member-answered-for-another-host.md) | second-1 |
| [A stream or long call to a plain method ran that handler twice, or without end](bug-a-stream-ran-a-plain-handler-twice.md) | second-3 |
| [A cancelled transfer replaced its file afterwards](bug-a-cancelled-transfer-replaced-its-file-afterwards.md) | second-4 |
| [A pull that had found an empty object emptied a newer copy](bug-a-pull-emptied-a-newer-copy.md) | second-5 |
| [A file that gives its length as 0 was copied as empty, with success](bug-a-file-of-proc-was-copied-as-empty.md) | second-6 |
| [300 KB of compressed headers took nearly 2 GiB in the proxies](bug-compressed-headers-exhausted-the-proxies.md) | second-7 |
| [If the wall clock steps back while a server is paused, handlers start after their deadlines](bug-a-clock-that-steps-back-starts-handlers-late.md) | second-8 |
| [With `panic = "abort"`, awaiting a call on a Tokio runtime without I/O aborts the process](bug-a-runtime-without-io-aborts-the-process.md) | second-9 |
| [A push failed with the new contents in place](bug-a-failed-push-had-replaced-its-file.md) | second-11 |
| [The 16th quick restart failed a push, and blamed its object](bug-sixteenth-restart-failed-a-push.md) | second-12 |
| [After a failed sync, running `cp` again confirmed bytes that were not on disk](bug-a-copy-was-confirmed-after-its-write-back-failed.md) | storage-1 |
| [A push landed in a folder that had been renamed, and replaced the file there](bug-a-push-landed-in-a-renamed-folder.md) | storage-2 |
| [A transfer never ended behind a blocked bulk port, a small MTU or a disk that hung](bug-transfer-never-ended.md) | storage-3 |
| [Values that came with metadata made a cache hold memory without bound](bug-cache-pinned-metadata.md) | storage-4 |
| [A draft that was a hard link, or another user's file, was written in place](bug-a-planted-draft-was-written-in-place.md) | storage-5 |
| [A pull to `/dev/null` replaced the device with a regular file](bug-a-pull-replaced-a-device.md) | storage-6 |
| [An earlier push replaced a later, confirmed one](bug-an-earlier-push-inherited-a-later-ones-object.md) | storage-7, second-2 |
| [Where file times are whole seconds, a pull returned a mix of two versions](bug-whole-second-file-times-hid-a-new-version.md) | storage-8 |
| [An idle server kept a dead push's draft locked for ever](bug-idle-server-kept-a-dead-draft.md) | storage-9 |
| [With no key, the metrics port used up a server's memory or its descriptors](bug-metrics-port-exhausted-the-server.md) | storage-10 |
| [After a SIGHUP, a key that had left the file was accepted for ever](bug-removed-key-accepted-after-sighup.md) | storage-11 |
| [A want of file descriptors failed transfers](bug-want-of-descriptors-failed-transfers.md) | storage-12 |
| [A server whose log had gone died at SIGHUP, and did not drain at SIGTERM](bug-server-died-with-its-log.md) | storage-13 |
| [A restarted cache stored a value under another's key](bug-cache-value-under-anothers-key.md) | storage-14 |
| [`proxy in` dropped a client's connection, and a retry ran a handler twice](bug-proxy-in-dropped-a-connection-and-a-handler-ran-twice.md) | streams-1 |
| [A stream whose handler never began was called *executed*](bug-a-stream-whose-handler-never-began-was-called-executed.md) | an independent review |
| [A tuned host of the lab had no seat for a thread that its endpoint added](bug-a-tuned-host-had-no-seat-for-an-added-thread.md) | a run of the lab |
| [A call whose handler ran was labelled `not-executed`](bug-a-handler-that-ran-was-labelled-not-executed.md) | streams-2 |
| [Streams stopped for good, with no error, when 1 MiB could not cross in 1.9 s](bug-streams-stopped-for-good-on-a-slow-link.md) | streams-3 |
| [One client stalled or ended every other client's calls at `proxy out`](bug-one-client-stalled-all-others-at-proxy-out.md) | streams-4 |
| [A backlog of short messages held up all of `proxy out`, and ended a quiet stream](bug-a-backlog-of-short-messages-held-up-proxy-out.md) | an independent review, after streams-4 |
| [A cut item was delivered as whole when a `Receiver` was passed on](bug-a-cut-item-was-passed-on-as-whole.md) | streams-5 |
| [A handler that called `finish()` was dropped, and its client was told that all went well](bug-a-handler-that-finished-its-responses-was-dropped.md) | streams-6 |
| [One call made a gRPC server allocate 73 times its length, and another made it panic](bug-one-call-made-a-grpc-server-allocate-or-panic.md) | streams-7 |
| [A member made one stream hold memory without bound](bug-one-stream-held-memory-without-bound.md) | streams-8 |
| [An overload at the server ended streams whose ends both lived](bug-an-overloaded-server-ended-live-streams.md) | streams-9 |
| [A client ended a cut stream after up to 2.5 s](bug-a-cut-stream-ended-late.md) | streams-10 |
| [A long call failed at 1.9 s if its handler computed before its first `await`](bug-a-long-call-died-if-its-handler-computed-first.md) | streams-11 |
| [A stream died if the future that opened it was not polled for two seconds](bug-a-stream-died-while-its-opening-was-not-polled.md) | streams-12 |
| [`proxy in` never exited on SIGTERM while a silent connection was open](bug-proxy-in-never-exited-beside-a-silent-connection.md) | streams-13 |
| [With `handler_on`, a stream's handler started after its stream had timed out](bug-a-streams-handler-started-after-its-timeout.md) | streams-14 |
| [If a closing server's one packet was lost, its caller's next call ended "unknown"](bug-a-lost-goodbye-costs-the-next-call.md) | W15 |
| [A long request that had waited at its caller was withdrawn too late, and ended "unknown"](bug-a-call-that-waited-was-withdrawn-too-late.md) | the black box |
| [If a caller's wall clock stepped forward, a held request could start after its deadline](bug-a-clock-that-steps-forward-puts-deadlines-off.md) | an independent review |
| [After a step forward of the wall clock, a busy socket went on losing packets](bug-packets-were-dropped-long-after-a-step-of-the-clock.md) | an independent review |
| [A forged welcome to `0.0.0.0` made a caller ask for untied ones](bug-a-forged-welcome-untied-the-next.md) | an independent review |
| [If a caller's wall clock stepped twice between two reads, a held request could start late](bug-two-steps-of-a-callers-clock-put-deadlines-off.md) | an independent review |
| [An answer that was held for 36 minutes let a later request start late](bug-a-reading-came-round.md) | an independent review |
| [A request that was held for 36 minutes started its handler](bug-a-deadline-came-round.md) | an independent review |
| [An endpoint that was closing sent a hedged call to its backup](bug-a-closing-caller-sent-a-backup.md) | an independent review |
| [A file that was written through a memory map was delivered as a mix of two versions](bug-a-write-through-a-memory-map-went-unnoticed.md) | W16 |
| [After each lull, a batch waited for a dead cache server again](bug-dead-cache-server-waited-for-again.md) | W17 |
| [Beside hundreds of other suspects, one that returned was refused for over a second](bug-hundreds-of-suspects-are-probed-slowly.md) | W14 |
| [A transfer whose own disk was slow did not notice that its peer had gone](bug-slow-disk-hid-a-silent-peer.md) | W16 |
| [A transfer whose own path was broken waited ten minutes, and not 30 s, while other transfers crowded its server](bug-a-broken-path-is-taken-for-a-crowd.md) | an independent review |
| [Thousands of answers that are ready at one instant end "response refused"](bug-a-burst-of-answers-is-refused.md) | an independent review |
| [A burst of some thousands of long requests from one caller was refused in part](bug-a-burst-of-long-requests-was-refused.md) | an independent review |
| [A burst of thousands of long requests with a short timeout is refused in part](bug-a-burst-of-long-requests-with-a-short-timeout-is-refused.md) | an independent review |
| [One cut upload in some thousands looked complete to grpcio](bug-a-cut-fell-between-two-of-grpcios-reads.md) | an independent review |
| [A short upload that was cancelled at once reached grpcio as a whole, empty one](bug-a-cancelled-short-upload-reached-grpcio-as-an-empty-one.md) | an attack on the proxies |
| [If the wall clock steps forward and back again while a server is paused, a handler could start after its deadline](bug-a-clock-that-steps-forward-and-back-starts-handlers-late.md) | an independent review |
| [One damaged hello after an outage ended a call with "wrong key"](bug-a-damaged-hello-passed-for-a-wrong-key.md) | reading the code |
| [When a sender died with most of a backlog, others' messages waited over 500 ms](bug-a-dead-senders-turns-held-up-the-living.md) | an independent review |
| [The first upload to a grpcio server without deflate failed now and then](bug-a-first-upload-to-a-server-without-deflate-failed-now-and-then.md) | an independent review |
| [A transfer that smaller calls kept off its link for 30 s failed as `Stalled`](bug-a-flood-of-calls-stalls-a-transfer.md) | an independent review |
| [A server that froze behind `proxy out` was noticed only by the deadline](bug-a-frozen-server-behind-the-proxies-went-unnoticed.md) | an independent review |
| [A long trailer failed a quick stream on a slow link](bug-a-long-trailer-failed-a-stream-on-a-slow-link.md) | an independent review |
| [A message got no byte for over 500 ms while other peers filled the memory](bug-a-message-got-no-byte-while-others-filled-the-memory.md) | an independent review |
| [A pause of just under 0.9 s ended a new long call on a long path](bug-a-pause-ends-a-new-long-call-on-a-long-path.md) | an independent review |
| [A hedged call ended "unknown" after a pause, though its backup had answered with an error](bug-a-pause-lost-a-backups-error.md) | the audit's rule `failover.backup` |
| [A transfer whose own host was paused said that its peer had fallen silent](bug-a-paused-transfer-took-its-peer-for-silent.md) | a test that failed by chance |
| [A push failed because its peer had no object of that name](bug-a-push-failed-as-not-found.md) | an independent review |
| [A push replaced a link to a folder with a file](bug-a-push-replaced-a-link-to-a-folder.md) | an independent review |
| [A push to a store that was too slow for every piece did not end](bug-a-push-took-its-own-pieces-for-a-crowd.md) | an independent review |
| [A transfer failed as "fallen silent" though its server drained and was back at once](bug-a-quick-restart-was-taken-for-silence.md) | an independent review |
| [A long request ran after its key had been removed](bug-a-request-ran-after-its-key-was-removed.md) | an independent review |
| [A request that was larger than the server's memory was told to try again](bug-a-request-too-large-was-called-an-overload.md) | an independent review |
| [Behind a router that rewrites addresses, a call with a short timeout failed if it needed a new session](bug-a-rewritten-address-failed-calls-with-short-timeouts.md) | an independent review |
| [A server kept a cut stream's handler for over two seconds](bug-a-server-ended-a-cut-stream-late.md) | an independent review |
| [A gRPC server was told of time that its client had already spent](bug-a-server-was-told-of-time-already-spent.md) | an independent review |
| [A grpcio server that had turned `deflate` off refused every upload through `proxy out`](bug-a-server-without-deflate-refused-every-upload.md) | an independent review |
| [grpcio's asyncio server lost the tail of a finished upload, and took the rest for all of it](bug-grpcio-lost-the-tail-of-a-finished-upload.md) | an independent review |
| [A pause of 0.88 s ended a stream on a long path](bug-a-servers-own-hold-counted-as-silence.md) | an independent review |
| [A fast stream ended if either endpoint had little memory](bug-a-stream-outgrew-a-small-endpoints-memory.md) | reading the code |
| [A stream that ended in the middle of an item looked complete](bug-a-stream-that-ended-inside-an-item-looked-complete.md) | an independent review |
| [A stream that reached its timeout said that its peer had restarted](bug-a-stream-that-timed-out-blamed-a-restart.md) | an independent review |
| [A stream's handler was given a deadline that ignored the time already spent](bug-a-streams-handler-believed-in-time-already-spent.md) | an independent review |
| [A member that announced and cancelled long requests stalled the bulk lane](bug-announced-messages-stalled-the-bulk-lane.md) | the test of a member with any habits, after other fixes |
| [A store that was given up undid a later one in the cache](bug-a-late-value-undid-a-later-store.md) | an independent review |
| [A coroutine began after its deadline, or was said to have run though it never began](bug-a-coroutine-began-late-or-was-said-to-have-run.md) | an independent review |
| [In Python, arrivals that another thread closed ended before their requests were free](bug-arrivals-ended-before-their-requests-were-free.md) | an independent review |
| [In Python, a file's error swallowed the cancellation of a push](bug-an-oserror-swallowed-a-cancellation.md) | an independent review |
| [In Python, a call that was refused for a mistake never returned its `Lent` message](bug-a-refused-call-kept-a-lent-message.md) | an independent review |
| [A cache's client wrote to a buffer after it had closed](bug-a-closed-cache-wrote-to-a-buffer.md) | an independent review |
| [In Python, a second reader could pass an item that was then lost, and find the stream complete](bug-a-second-reader-passed-a-lost-item.md) | an independent review |
| [A draining server committed a push that had been cancelled](bug-a-draining-server-committed-a-cancelled-push.md) | an independent review |
| [Servers that were forked from one builder passed for one run, and a stalled push replaced a later one](bug-servers-forked-from-one-builder-passed-for-one-run.md) | an independent review |
| [A cache that was forked anew stored a value under another's key](bug-a-cache-that-was-forked-anew-stored-a-value-under-anothers-key.md) | an independent review |
| [A push that went on to replace its object was called "not executed"](bug-a-push-that-committed-was-called-not-executed.md) | an independent review |
| [A store or delete that a cache had run was called "not executed"](bug-a-caches-change-that-ran-was-called-not-executed.md) | an independent review |
| [A cache that was bound after a fork stored nothing](bug-a-cache-that-was-bound-after-a-fork-stored-nothing.md) | an independent review |
| [A store that was busy at a push's commit failed the push](bug-a-busy-store-failed-a-push-at-its-commit.md) | an independent review |
| [A push whose cancellation was lost said nothing when it was dropped](bug-a-push-whose-cancellation-was-lost-said-nothing-when-dropped.md) | an independent review |
| [The tail of a long request was held back until its handler had no time](bug-the-tail-of-a-long-request-was-held-back.md) | an independent review |
| [The upload of a tonic call that had been dropped could look whole](bug-a-dropped-calls-upload-looked-whole.md) | an independent review |
| [A handler could end its responses cleanly while its stream was being broken off](bug-a-handler-could-end-broken-responses-cleanly.md) | an independent review |
| [A stream whose sender was dropped could end cleanly at its client](bug-a-stream-whose-sender-was-dropped-could-end-cleanly.md) | an independent review |
| [A runtime's shutdown could make a cut stream look complete](bug-a-runtimes-shutdown-made-a-cut-stream-look-complete.md) | an independent review |
| [The shutdown of an `Upstream`'s runtime could make a cut upload look complete](bug-an-upstreams-shutdown-made-a-cut-upload-look-complete.md) | an independent review |
| [A cache's hash table never shrank, and took it beyond its memory](bug-cache-table-never-shrank.md) | an independent review |
| [One client's cancellations used up the ports of `proxy out`, and others' calls were refused](bug-cancelled-calls-used-up-the-ports-of-proxy-out.md) | an independent review |
| [Engines whose settings gave different KV shared it](bug-engines-shared-kv-across-settings.md) | reading the code |
| [The shutdown of an event loop made a stream that it cut look complete](bug-a-loops-shutdown-made-a-cut-stream-look-complete.md) | an independent review |
| [A closed `Cache` kept its descriptors until it was dropped](bug-a-closed-cache-kept-its-descriptors.md) | a test that failed by chance |
| [A drain did not wait for the handlers of one-way messages](bug-a-drain-did-not-wait-for-one-way-handlers.md) | an independent review |
| [A transfer took two drains of its server for one long one, and failed](bug-two-drains-were-taken-for-one.md) | a test that failed by chance |
| [An engine with new weights loaded the KV of the old ones](bug-engines-shared-kv-across-weights.md) | an independent review |
| [Forked clients gave their streams the same numbers](bug-forked-clients-drew-the-same-stream-numbers.md) | reading the code |
| [`Config::validate` accepted partitions that cannot work](bug-impossible-partitions-were-valid.md) | an independent review |
| [Jitter starved a host that was behind, and its messages waited over 500 ms](bug-jitter-starved-a-pressed-host.md) | an independent review |
| [A sender that only waited for grants stopped giving way to short calls](bug-a-waiting-sender-stopped-giving-way.md) | looking into one slow run of the main job |
| [Under LMCache, engines that computed different KV for one model's name shared it](bug-lmcache-shares-kv-between-unlike-engines.md) | reading the code |
| [Behind a backlog, a message whose turns are lost waits over 500 ms](bug-lost-turns-made-a-message-wait-a-second-round.md) | an independent review |
| [A push replaced what its server's own host had written after the fence looked](bug-a-push-replaced-what-its-servers-host-had-just-written.md) | an independent review |
| [On a shared folder, a pull gave an old object, and a commit replaced an archived one](bug-a-shared-folder-was-found-by-remembered-names.md) | an independent review |
| [A push replaced a later, confirmed one that had gone through another host of a shared folder](bug-a-push-replaced-a-later-one-on-a-shared-folder.md) | reading the code |
| [A push that had failed in its commit, and was then dropped, still replaced its object](bug-a-dropped-push-that-had-failed-still-committed.md) | an independent review |
| [A pull to `out/` replaced the file `out`](bug-a-pull-to-a-folders-path-replaced-a-file.md) | an independent review |
| [A server whose own folder was renamed replaced the files in it](bug-a-server-followed-its-renamed-folder.md) | an independent review |
| [A link was misjudged for want of a file descriptor](bug-a-link-was-misjudged-for-want-of-a-descriptor.md) | an independent review |
| [A child of `fork` kept a draft locked](bug-a-forked-child-kept-a-draft-locked.md) | an independent review |
| [Pulls to relative paths used up the file descriptors](bug-pulls-to-relative-paths-used-up-the-descriptors.md) | an independent review |
| [A transfer never moved on from a name's dead address](bug-a-transfer-never-moved-on-from-a-dead-address.md) | an independent review |
| [A transfer whose pieces were never quick crawled for good after a few failures](bug-a-transfer-crawled-after-failures.md) | an independent review |
| [A closed cache client kept every stream's descriptors, and an endless timeout made one panic](bug-a-cache-client-kept-descriptors-and-overflowed-its-timeout.md) | an independent review |
| [Transfers that crowded a slow link said that their peer had fallen silent](bug-one-lost-ping-ended-a-transfer.md) | a test that failed by chance |
| [Passing requests on in the middle of a long item ended their stream](bug-passing-requests-on-took-back-promised-room.md) | an independent review |
| [Given a set of keys, the Python cache stored each value under the wrong one](bug-python-cache-paired-a-set-of-keys-at-random.md) | an independent review |
| [Ctrl-C was lost if it came just as a call failed](bug-python-ctrl-c-was-swallowed.md) | reading the code |
| [A Python generator ran on the first of several requests, and its client was told of success](bug-python-generator-took-part-of-an-upload.md) | reading the code |
| [An outsider that outran a first hello had responses sent to a third party](bug-responses-went-to-a-forged-address.md) | an independent review |
| [SGLang engines with two types of FP8, or other weights under one served name, shared their pages](bug-sglang-shared-pages-between-two-types-of-fp8.md) | an independent review |
| [Short calls are refused while a burst of the same caller's long requests fills its session](bug-short-calls-beside-a-burst-of-long-requests-are-refused.md) | an independent review |
| [In the simulator, calls end after 2 s on a host whose only core is full](bug-simulated-calls-end-late-behind-a-backlog.md) | an independent review |
| [A pause just as jitter began left the caller's window shut](bug-a-pause-amid-new-jitter-left-the-window-shut.md) | an independent review |
| [Hosts whose cores were full lost more calls to a pause](bug-full-hosts-lose-more-calls-to-a-pause.md) | an independent review |
| [Hosts whose cores were full failed tens of thousands of calls after a pause](bug-sweeps-for-answered-calls-overloaded-full-hosts.md) | an independent review |
| [The turns of waiting messages took memory beyond `memory_bytes`](bug-turns-of-waiting-messages-took-memory-without-bound.md) | the test of one member that asks for too much, after other fixes |
| [Without keys, a client could have a decoder load KV of its own making](bug-vllm-client-could-serve-its-own-kv.md) | reading the code |
| [A non-causal model could take KV that was made for a shorter prompt](bug-vllm-non-causal-model-took-a-prefix.md) | reading the code |
| [The threads of every rank used the first GPU](bug-vllm-threads-used-the-first-gpu.md) | reading the code |
| [Two wakers that block keep the other tasks of their endpoint from seeing their calls end](bug-wakers-that-block-hold-up-other-calls.md) | an independent review |
