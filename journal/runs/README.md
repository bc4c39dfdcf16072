# Runs

## Since 0e476101

- [A review of pins, reruns and served key files](a-review-of-pins-and-reruns.md)
- [A review of the second fixes to followed files, certificates and TCP](a-review-of-second-fixes.md)
- [A review of the cache's dated facts](a-review-of-the-caches-dated-facts.md)
- [A review of the fixes of loans, TCP, names and one-way messages](a-review-of-the-fixes-of-loans-tcp-and-names.md)
- [A review of the fixes to certificates](a-review-of-the-fixes-to-certificates.md)
- [A review of the fixes to streams and connectors](a-review-of-the-fixes-to-streams-and-connectors.md)
- [Six tests of Go and gRPC under stalls](six-tests-of-grpc-under-stalls.md)
- [Tests that could fail by chance](tests-that-could-fail-by-chance.md)
- [The contradictions of version 0.2](the-contradictions-of-version-0.2.md)
- [The crossed test](the-crossed-test.md)
- [The promises of version 0.2, as an independent review read them](the-promises-of-version-0.2.md)

## Since bcfcbf23

- [The audit of version 0.2](the-audit-of-version-0.2.md)
- [A stranger follows a call and a page](a-stranger-follows-a-call-and-a-page.md)
- [Faults on separate machines](faults-on-separate-machines.md)
- [Overload at the release](overload-at-the-release.md)
- [Streams and gRPC on the lane of bundles](streams-and-grpc-on-the-new-lane.md)
- [The check of tests for version 0.2](the-check-of-tests-for-version-0.2.md)
- [The check of the weaker tests](the-check-of-the-weaker-tests.md)
- [The targets of version 0.2](the-targets-of-version-0.2.md)
- [Installing version 0.2, and upgrading to it](upgrading-to-version-0.2.md)
- [The one lane beside the release](the-one-lane-beside-the-release.md)
- [The planted bugs, in the lane of bundles](planted-bugs-in-the-lane-of-bundles.md)
- [The check of tests after the old lane](the-check-of-tests-after-the-old-lane.md)
- [Where the time goes](where-the-time-goes.md)
- [The congestion windows on the new lane](windows-on-the-new-lane.md)
- [Overload on the new lane](overload-on-the-new-lane.md)
- [Four reviews of streams, certificates, the new lane and pinned pulls](four-reviews-of-streams-certificates-and-the-new-lane.md)
- [The new lane under the endpoint](the-new-lane-under-the-endpoint.md)
- [First figures of the new lane](first-figures-of-the-new-lane.md), and [the review of its wire](the-review-of-wire-version-4.md)
- [Three reviews of the cures](three-reviews-of-the-cures.md), with the tests that became weaker
- [The main job and the meshes on the cured code](the-main-job-on-the-cured-code.md)
- [An independent check of the limits' proofs](an-independent-check-of-the-limits.md)
- [Faults that were seen but have no test](faults-that-have-no-test.md)

## Since 44806875

- [The frozen promises of 44806875](the-frozen-promises-of-44806875.md), with the conditions that its guides set
- [An independent record of 44806875, judged against each promise](a-record-of-44806875-under-faults.md)
- [The first searches and fixes](the-first-searches-and-fixes.md), with the tests that changed
- [The second searches and fixes](the-second-searches-and-fixes.md), and [the third](the-third-searches-and-fixes.md)
- [The fourth searches and fixes](the-fourth-searches-and-fixes.md), with the latest audit
- [What the first fixes cost calls](what-the-first-fixes-cost-calls.md)
- [20,000 closes in each language](twenty-thousand-closes.md)

## The third version

- [256 machines](256-machines.md)
- [The table of congestion control at d6b6849f](controls-table-at-d6b6849f.md)
- [Files of the first release, and files that people write](files-of-the-first-release.md)
- [Overloads and open bugs beside TCP](overloads-and-open-bugs-beside-tcp.md)
- [Tests that changed with the mends of C and Go](tests-changed-bindings.md)
- [Tests changed for the bulk threads' time slice](tests-changed-for-the-bulk-threads-slice.md)
- [Tests that changed with [the mends of shut windows](../decisions/windows-that-stay-shut.md)](tests-changed-open-windows.md)
- [Three versions in turn](three-versions-in-turn.md): every run behind [performance](../../docs/performance.md)
- [Figures that left the manual](figures-that-left-the-manual.md)
- [What 51 machines showed of both controllers](what-51-machines-showed.md)
- [The size of the source](the-size-of-the-source.md)
- [What the first docs excused](what-the-first-docs-excused.md)
- [C and Go beside Rust](c-and-go-beside-rust.md)
- [Figures from the guides](figures-from-the-guides.md)
- [Tests that changed with the completion queue](tests-changed-completion.md)
- [The mended core beside the first release](the-mended-core-beside-the-first-release.md)
- [The third version on separate machines](the-third-version-on-separate-machines.md)
- [The first whole audit of the new core](the-first-whole-audit.md)
- [An audit of the new core](an-audit-of-the-new-core.md)
- [A review of services](a-review-of-services.md)
- [The new core beside the first release](the-new-core-beside-the-first-release.md)
- [Tests that changed with the layers](tests-changed-layers.md)
- [Tests that changed with services](tests-changed-services.md)
- [Tests that changed with the short calls' windows](tests-changed-short-calls.md)
- [A review of address validation and terms in wire version 3](a-review-of-addresses-and-terms.md)
- [An independent review of Swift at the receiver, and of its shared counter](an-independent-review-of-bulk-control.md)
- [Tests that changed with the bulk lane's controller](tests-changed-bulk.md)
- [Tests that changed when `may_fail` was retired](tests-changed-checks.md)
- [Tests that changed with the commit protocol and the leases](tests-changed-files.md)
- [Tests that changed when the proxy's standby went](tests-changed-grpc.md)
- [Tests that changed with watermarks and lasting sessions](tests-changed-sessions.md)
- [Tests that changed with wire version 3](tests-changed-networks.md)
- [Tests that changed when weights came to be known by their tensors](tests-changed-weights.md)
- [Tests that changed with the driver](tests-changed-driver.md)
- [Tests that changed with slabs and the fair queue](tests-changed-cost-of-calls.md)
- [Tests that changed with the wide cipher, stripes and cheaper pages](tests-changed-rate.md)
- [Bulk rates with the wide cipher, stripes, runs of grants and cheaper pages](bulk-rates.md)
- [The first release on the scoreboard](the-first-releases-scoreboard.md)
- [The main job on wire version 3](the-main-job-on-wire-version-3.md)
- [The open bugs' loads, on kernel TCP](the-open-bugs-loads-on-tcp.md)

## Testing

| Entry | About | Overtaken by |
|---|---|---|
| [Checking the checks](checking-the-checks.md) | Making the model, the fuzzers and the swarm fail | |
| [What the swarm and the simulator found](what-the-swarm-found.md) | The first version's bugs, seed by seed | |
| [Two seeds in a million, and the near misses behind them](near-misses.md) | Hunting calls that nearly failed | |
| [What the long fault runs changed](closing-the-fault-table.md) | Faults on real processes | in part, [one scheduler](../decisions/one-scheduler-for-bulk.md) |
| [One stall of half a second](one-stall-of-half-a-second.md) | A stall that was never reproduced | |
| [What the long checks showed of the first version](the-first-versions-long-checks.md) | Results of the fuzzers, floods, soak, planted bugs and a million seeds | |
| [Tests that failed by chance](tests-that-failed-by-chance.md) | Races in the system and in the tests, two ways for one peer to starve another, and why the tests run one at a time | |
| [Tests that changed in the second version](tests-that-changed-in-the-second-version.md) | An independent verdict on each | |
| [Tests that changed for the release](tests-that-changed-for-the-release.md) | An independent review of each, and remedies for the weaker | |
| [Tests that were replaced](tests-that-were-replaced.md) | An independent verdict on each that the second fixes changed, and on the guides | |

## Audits and reviews

| Entry | About | Overtaken by |
|---|---|---|
| [The audit of the second release](the-audit-of-the-second-release.md) | **The verdict on each promise** | |
| [A check of the audit](a-check-of-the-audit.md) | Its own corrections, its run at 0d733598, and scenes for Fast and services | |
| [An audit of wire version 3](audit-of-wire-version-3.md) | All three parts, with scenes for NAT, packet sizes, marks, sources and uploads | |
| [An independent review of commits and leases](an-independent-review-of-commits-and-leases.md) | Ten faults, all mended; two were on SMB | |
| [An independent review of grpcio's uploads and the cache's names](an-independent-review-of-grpc-and-cache-names.md) | Four faults, all mended, and why an upload of one message needs the interceptor | |
| [An independent review of weights](an-independent-review-of-weights.md) | Seven ways to share wrong KV, all mended, and which equal engines still miss | |
| [Where the fixes ended](where-the-fixes-ended.md) | **The account of the final code**: the promises, the open bugs, the costs and the original reproductions | |
| [The promises](../../docs/promise-list.md) | The 130 promises of 416700f, as an independent review listed them. `lab/audit` judges by this list | |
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
| [The last figures](the-last-figures.md) | Every table of the first release, 51 and 200 VMs, and the long checks | [three versions in turn](three-versions-in-turn.md) |
| [The release's figures](the-releases-figures.md) | An earlier candidate, on a Zen 3 | in part, [the last figures](the-last-figures.md) |
| [The release on separate machines](the-release-on-separate-machines.md) | 51 and 200 VMs, a million seeds, and a window that stays shut on busy hosts | [the last figures](the-last-figures.md) |
| [The second version on separate machines](the-second-version-on-separate-machines.md) | 51 VMs, where careful TCP won | in part, [ambient delay](../decisions/ambient-delay.md) |
| [The second version's first figures](the-second-versions-first-figures.md) | The main job, just after the rebuilding | [performance](../../docs/performance.md) |
| [The second baseline](second-baseline.md) | The first version with its defaults, against which the second is measured | |
| [The first version's figures](the-first-versions-figures.md) | Tuned hosts, 25 Gbit/s, gRPC and QUIC | in part, [performance](../../docs/performance.md) |
| [The first version at scale](the-first-version-at-scale.md) | 10,000 simulated hosts, 2,400 processes and 51 VMs | in part, [the second version on separate machines](the-second-version-on-separate-machines.md) |
| [Scale before the release](scale-before-the-release.md) | Older runs of the same | [the first version at scale](the-first-version-at-scale.md) |
| [The baseline](baseline.md) | The first commit that did the main job | [the second baseline](second-baseline.md) |
| [What the fixes before the first release changed for users](what-the-fixes-changed-for-users.md) | Each change of behaviour since 416700f, with its cost | |
