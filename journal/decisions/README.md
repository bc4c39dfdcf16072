# Decisions

An entry that was *overtaken* describes a mechanism that has since been replaced.

## Since 0e476101

- [A cache's past is a set of dated facts](a-caches-past-is-dated-facts.md)
- [A chain is judged up to the highest listed CA, and OpenSSL checks the verdicts](a-chain-is-judged-to-its-top.md)
- [A loan has one owner](a-loan-has-one-owner.md)
- [A pass has a budget of looks](a-pass-has-a-budget-of-looks.md)
- [The rule for one whole version](one-whole-version.md)
- [Only the server can vouch for a TCP connection](only-the-server-vouches-for-a-connection.md)
- [One way past the caches of NFS](reading-afresh.md)
- [Who owns a stream's end, its turns and its pauses](who-owns-a-streams-end-turns-and-pauses.md)

## Since bcfcbf23

- [A pass finishes what it starts](a-pass-finishes-what-it-starts.md)
- [Calls to dead peers leave the shared gate](dead-peers-leave-the-shared-gate.md)
- [Pushed pages](pushed-pages.md)
- [The runtime's folders](the-runtimes-folders.md)
- [OpenTelemetry traces a Python endpoint through a subclass](tracing-is-a-subclass.md)
- [Tuning the short call](tuning-the-short-call.md)
- [An event loop's answers leave together](answers-of-an-event-loop.md)
- [Methods that are declared idempotent](idempotent-methods.md)
- [Many quiet peers](many-quiet-peers.md)
- [Ordinary pods](ordinary-pods.md)
- [Pages](pages.md)
- [Send threads read the answers](send-threads-read-the-answers.md)
- [A slow method does not hold up a quick one](slow-and-quick-methods.md)
- [TCP below the lanes: a connection is one more socket](tcp-below-the-lanes.md)
- [Tests on a machine that stalls](tests-on-a-machine-that-stalls.md)
- [What the old lane's tests found in the new one](what-the-old-tests-found.md)
- [Congestion windows for the network, beside gates for processors](windows-beside-gates.md)
- [A quick gRPC call is one call, and wakes no thread of the library's](a-quick-grpc-call-wakes-no-thread.md)
- [Certificates: TLS agrees a key for a pair, and a reject asks for one](certificates.md)
- [How the new lane drains, closes and drops a key](endings-of-the-new-lane.md)
- [Gates: work waits at its caller, by one law](gates.md)
- [Hedging above the new lane's core](hedging-above-the-core.md)
- [Long messages on the new lane](long-messages-on-the-new-lane.md)
- [What the new lane's server holds, and for whom](memory-at-the-new-server.md)
- [What it would cost not to repeat nonces after a snapshot](nonces-after-a-snapshot.md)
- [One monitor of liveness, and failing fast by default](one-monitor-of-liveness.md)
- [Recovery, paths and terms on the new lane](recovery-and-paths-on-the-new-lane.md)
- [Shards share their sessions, and a call carries its key and its lookup](shards-share-their-sessions.md)
- [How long a stream outlasts silence, and how a drain ends](silence-and-drains-of-streams.md)
- [Streams in C and Go say when to try again](streams-in-c-and-go.md)
- [Streams share a trunk](streams-share-a-trunk.md)
- [The endpoint's driver, made as cheap as a thin one](the-driver-of-bundles.md)
- [A hot server shares no file, and deals its sessions](a-hot-server-shares-no-file.md)
- [Computing handlers take turns, and a late call gives way](computing-handlers-take-turns.md)
- [Quick handlers of long requests, and two changes to chunks](quick-handlers-of-long-requests.md)
- [A pull pins its version](a-pull-pins-its-version.md)
- [A reset of vLLM's prefix cache counts as new weights](a-reset-counts-as-new-weights.md)
- [Checkpoints that contradict themselves, exact versions, and exclusions](checkpoints-that-contradict-themselves.md)
- [Git's rule tells whether a push's target has changed](gits-rule-for-a-changed-file.md)
- [Cache keys that name their contents need no witnesses](immutable-cache-keys-need-no-owner.md)
- [The new express lane: its seams, and what is built](the-new-lane.md)
- [Which buffers are copied](which-buffers-are-copied.md)
- [Wire version 4: bundles, channels and stated waits](wire-version-4.md)

## The third version

- [An address is trusted for a process, and not for a time](an-address-is-trusted-for-a-process.md)
- [A call carries its role](a-call-carries-its-role.md)
- [A host that is short of time](a-host-that-is-short-of-time.md)
- [Windows that stay shut](windows-that-stay-shut.md)
- [Go's gRPC calls are plain calls](grpc-in-go.md)
- [One completion queue under Python, C and Go](one-completion-queue.md)
- [A window for each peer, and one for the rest](a-window-for-each-peer.md)
- [Needless retries, and the second contest for short calls](needless-retries.md)
- [Needless refusals of short calls](needless-refusals.md)
- [A folder spreads by gossip, and its holder chooses the piece](folders-spread-by-gossip.md)
- [Roles are named keys](roles-are-named-keys.md)
- [A platform calls services](services.md)
- [Why a step was slow](why-a-step-was-slow.md)
- [The bulk lane's controller](the-bulk-controller.md), and [Swift at the receiver](swift-at-the-receiver.md), which did not land
- [The bulk lane on long paths and late hosts](long-paths-and-late-hosts.md), and [short queues beside short calls](short-queues-beside-short-calls.md)
- [Two controllers that are not ready](two-controllers-that-are-not-ready.md)
- [Rival controllers for the bulk lane](rival-bulk-controllers.md)
- [A scoreboard in place of one test at a time](a-scoreboard.md)
- [Callers open every flow, and a session finds its own terms](callers-open-every-flow.md)
- [Sessions last, because watermarks outlive their server](sessions-that-last.md)
- [Callers speak both IP versions](callers-speak-both-ip-versions.md)
- [Checks in minutes](checks-in-minutes.md)
- [One audit, with scenes for the new promises](one-audit.md)
- [grpcio's cut uploads are cured in its server](grpcio-is-cured-in-its-server.md)
- [A sender holds a read lease](leases-on-sources.md)
- [One commit protocol on every file system](one-commit-protocol.md)
- [Weights are known by their tensors](weights-as-loaded.md)
- [Two faults that no transfer can prevent](what-no-transfer-can-see.md)
- [Why the simulator flattered a controller](why-the-simulator-flattered-a-controller.md)

## Long messages: grants and congestion

| Entry | About | Overtaken by |
|---|---|---|
| [One scheduler for bulk](one-scheduler-for-bulk.md) | The bulk lane, rebuilt from published parts | in part, [ambient delay](ambient-delay.md) |
| [Ambient delay](ambient-delay.md) | How the pacer tells its own queue from jitter and from TCP's | |
| [What the bulk lane needs](what-bulk-needs.md) | The ablation, floods with no stated rate, and the sender's queue | |
| [Bulk on busy hosts](bulk-on-busy-hosts.md) | Small sockets, late threads, stalls and random loss | in part, [a cushion](a-cushion-for-late-threads.md) |
| [A cushion for late threads](a-cushion-for-late-threads.md) | How much queue to keep, and what it costs the step | |
| [A wide cipher](a-wide-cipher.md) | Sealing out of place, and why sessions agree on AEGIS-128X4 | |
| [Stripes](stripes.md) | One message on all threads, and on several paths | |
| [A page alone](a-page-alone.md) | Invited responses, whole grants and vigils; why a flood of pages stays dear | |
| [Backpressure on pulls](backpressure-on-pulls.md) | Why a flood of pages collapsed a host with few cores, and why the cure is at the caller | |
| [Cheaper pages](cheaper-pages.md) | What calls of 8 to 500 KB share, and what stops them | |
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
| [A backlog in rounds](a-backlog-in-rounds.md) | A host that is behind reads all, and answers peer by peer | |
| [The tail is the scheduler](the-tail-is-the-scheduler.md) | The stages of a slow step, on idle cores and on busy ones | |
| [Steps share one core](steps-share-one-core.md) | Whom a step waits behind; send threads, and bulk threads' slices | |
| [Longer holds](longer-holds.md) | Longer waits for company save a mesh no packets | |
| [A driver without a tick](a-driver-without-a-tick.md) | Leases, timers that the reader fires, and an expiry without a lock | |
| [Cheaper when behind](cheaper-when-behind.md) | Corking, Nagle and a takeover that stuck, and where each aim for the default path stands | |
| [What a short call costs](what-a-short-call-costs.md) | Cache misses, bounded slabs, and holds that did not pay | |
| [A step's timeline](a-steps-timeline.md) | The bound on busy hosts, policies and prefetching that did not pay, and corking for streams | |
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
| [A thread for a late runtime's streams](a-thread-for-a-late-runtimes-streams.md) | Who answers an `Open` while the server's runtime cannot | |
| [What a gRPC client is told when something breaks](grpc-statuses.md) | `UNAVAILABLE` only for "not executed" | |
| [tonic under incast, over Lanebreak and over HTTP/2](grpc-incast.md) | The same service on both transports | |
| [Transfers resume by comparing bytes](transfers-resume-by-hash.md) | How much of a draft to believe | |
| [Fencing pushes](fencing-pushes.md) | A stalled push must not replace a later one | |
| [The cache's calls](cache-calls.md) | Tickets, several endpoints, and cold memory | |
| [The layers use the public API](layers-on-the-public-api.md) | What they need of the core, and how each knows that a peer lives | |
| [A cache agrees on epochs](a-cache-agrees-on-epochs.md) | A key that moves back must not find its old value | [a cache believes only its witnesses](a-cache-believes-only-its-witnesses.md) |
| [A cache believes only its witnesses](a-cache-believes-only-its-witnesses.md) | When a server may still believe what it holds, and what no rule can cure | [a cache's past is a set of dated facts](a-caches-past-is-dated-facts.md) |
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
| [A short manual](a-short-manual.md) | What the guides keep, and where the rest went | |
| [A shorter specification](a-shorter-specification.md) | What the protocol keeps, and the words that changed in the code | |
