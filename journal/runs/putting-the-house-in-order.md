# Putting the house in order

A reviewer who knew QUIC and TCP found the core sound and the house untidy: an API with the lab's hooks in it, a private vocabulary, five ways
to reuse memory, four network emulators and four checkers. This says what was merged, what was kept, and why.

## The public API

`Endpoint` and `Builder` had 46 methods at the review, 44 before this change and 38 after, with failover, metadata and key files added meanwhile.
The crate's first page maps them in one table. `Tuning`, `Path`, `urgent`, `inspect` with its three types, `Reader` and `block_for` went to the hidden
module `internal`, as extension traits, so that an editor does not offer them. A feature would not have hidden them: Cargo unifies features, and
the stream and transfer crates would have turned it on for their users. `call_with_preface` went, since a `Payload` does the same, and so did a statistic that nothing read.
`on_thread_start` and `Handler::queued` stay, because a service that pins threads or has its own pool needs them.

## Words

| Was | Is |
|---|---|
| greeting, vouch; terms | handshake, validate; transport parameters |
| marks, which also meant ECN's | the duplicate table |
| news; pressed; rides, level | feedback; low laxity; priority |
| launch, land; courtesy; guest | start, finish; yield budget; event loop |
| `budget_bytes`, `heads_resent`, `silences` (metrics) | `credit_cap_bytes`, `retransmits`, `bulk_probe_timeouts` |
| the cache's patience; `Shelf`; `Room` | `timeout`; `MemoryStore`; `ReceiveBuffer` |
| objection, setback; three ledgers | `ServerError`, `AttemptError`; `Accounting`, `SharedPlans`, `Outstanding` |
| stranger, traitor; conductor, vigil | outsider, insider; orchestrator, keep-awake |

Nudges, knocks, gates, clogs, leeway and the last look had already gone with their mechanisms. *Budget* now means only a retry, hedge or yield budget.
Kept, and in the glossary: *head*, since "the unscheduled part of a message" is too long to say a hundred times; *verdict*, since `Status` is a handler's own error; *floor*; and *draft*.
*Trailer* stays because without a key it holds a checksum and no AEAD tag, and *doorbell* is what NICs call it. Still our own: `Doubt`, a transfer's *ticket*, and the lab's *seats* and *ledger*.

A rename by script was run twice, and broke the Python extension for some minutes: only its feature builds that file, and the tests had run between the two passes.

## Memory: two ways, where there were five

The bulk lane and transfers each had free lists of large buffers, with a guard that went home when dropped. They now share `memory/pool.rs`. A transfer's pool
is bounded by 32 MiB in place of 16 buffers, which is the same worst case.

The express lane's pool stays. It takes no lock and allocates nothing, because it reclaims a `BytesMut` in place. A buffer of the large pool costs a lock each way and an
allocation for its owner, which a megabyte does not notice and a 100-byte call would. Leaving short messages to `malloc` would make it one way, and [costs no throughput](../decisions/the-hottest-host.md).
But 10,000 calls then allocate 40,662 times, where `frugality` allows 22,000, and a lane has [stalled on the allocator's lock](../decisions/grpc-incast.md) before. Nor can large buffers use the express lane's pool:
a `BytesMut` cannot hold mapped memory, and [what `malloc` keeps](../decisions/exhausting-serve-and-cache.md) broke a server's bound. So one way is **missed**. The TCP rival has a pool of its own, so that a change of ours cannot move the baseline.

## Emulators and checkers

The switch and the simulator share one model of ports and faults. The doctor's tests had a relay of their own, and now use the switch, which can be told to clear DSCP and to close ports.
The lab, the swarm and the gRPC proxy's tests share one checker. The swarm adds which calls were owed success, and the proxy what only gRPC promises: its status codes, and that a stream is complete and ends soon after its peer.
The black box keeps its own of each.

`proto/src/tests/network.rs` was not merged. It decides each packet's fate by a script, for tests such as "lose exactly the second grant", and all that it shares with the model is a FIFO of one line.
The fuzzers build it as a part of the library, and a published crate cannot depend on the lab.

## Libraries and duplicates

`nix` now lists the interfaces' addresses, which removes the longest `unsafe` block. The two ioctls have no safe wrapper there. The call's slot stays, since a waiter must be able to end it
without its sender, and so do the workers, which must run without Tokio. A transfer server's errors travel as status codes, where the client parsed their text.

A search for runs of six equal lines found 57 pairs in 752 files, 47 of them alike only in shape. The other ten are signatures (Python's, and tower's and `Body`'s boilerplate), benchmarks' set-up, and tests
that spell out a wire format on purpose. Python's calls now name their keyword arguments once, as `CallOptions`. The rest were not worth a layer.

The review's seven smaller defects had all been mended already.

## Missed: `proto` is not smaller

| Lines without tests | At the review | Now |
|---|---|---|
| `bulk` | 4,212 | 2,979 |
| `express` | 3,734 | 5,036 |
| `wire`, `crypto` | 1,081 | 1,174 |
| The rest | 974 | 1,705 |
| All | 10,001 | **10,894** |
| Without comments and blank lines | 7,335 | 8,174 |

A search for public functions, constants and fields that only tests name found none, and reading the wire, the keys, the settings and the server found no layer to lose.
Files that did not exist then hold 1,136 lines: hedging (280), paths (293), suspects (195), gathered payloads (122), routes (65), and the turn and policy that
the library and the simulator now share (181). Moving those to another crate would meet the number and help no reader. What is left is to give up a feature, or to find a simpler caller.
[A second attempt](turning-each-mechanism-off.md) took out about a hundred lines.

## A hang on the way

On a swamped machine the test of a thread that stops in the middle of a turn hung. Its cancellation had found the lock held and gone by mail, so the thread that stopped was the
endpoint's own, which was also the only guard of deadlines. Bounding a blocking waiter's sleep would have left Tokio's tasks hanging, so a watchdog thread that takes no turns now sweeps the deadlines too.
It wakes twice a second while calls wait, and never in an idle endpoint. Its cost to a step was not measured.
