# The new express lane: its seams, and what is built

**The problem.** The old express lane keeps a record, a timer and a number for each call, and a short call enters about 90 files and 11 locks. Two rounds of tuning reached parity with TCP at best.
So the lane is being written again, beside the old one, around the *bundle*. [Wire version 4](wire-version-4.md) has its packets. This entry has the seams of the code.

**It is now the only lane:** see [the decision](#which-lane-stays). Its folder `express/bundles/` has become `express/`. The rest of this entry describes 1505d7bf, the last commit with both lanes, where `LANEBREAK_LANE=bundles` chose the new one.

| | |
|---|---|
| `crates/proto/src/wire/bundle.rs` | The frames |
| `crates/proto/src/express/bundles/` | The state machines, with no I/O and no clock. `tests/` runs them on a virtual network |
| `crates/proto/src/express/switch.rs` | `Express`, which forwards to either lane. It goes with the old one |
| `crates/lanebreak/src/lanes/express/` | [The driver](the-driver-of-bundles.md), which both lanes share |

It shares the old lane's channel, cipher, replay window, duplicate table, watermarks, retry timer, retry budget and check of addresses. None was copied.

## The seams

```text
names, roles, services, hedging         above the core: they choose a peer and a key, and make steps
   |
gates                                   before `step`: work waits unsent, with no number or timer
   |
Caller x N  -- Directory                a shard has one lock. The directory has sessions, and liveness by host
Server x N  -- Acceptor                 the acceptor has sessions, keys and watermark files
   |
Sends                                   sealed packets, each with an address and a priority
   |
carrier                                 UDP, or a TCP connection
```

| Seam | The rule | Why |
|---|---|---|
| **A pass** | Hand in steps, answers and packets. Call `finish_pass`. Release the lock, and only then send, wake and run handlers | Tokio, a blocking caller, an event loop and the simulator all drive the same code. No user's code runs under a lock |
| **A step** | The driver has one record and one waker for it. In the core a call is only a token, and `step` only forms bundles | Steps that are made between two passes share their sends. Without that the prototype made 1.07 of TCP's rate, and with it 1.80 |
| **Shards** | They share only the directory and the acceptor, which a handshake and a channel's first packet touch. Trust and last-heard times are atomics, written at most every 10 ms and 1 s | With one shard the prototype's hot host collapsed |
| **Growing with load** | A server has all of its shards' states from the start, and one reader may serve several. More readers are a change of the kernel's sorting, and move no channel | A channel's duplicate table must never be in two places |
| **Above the core** | The core knows an address and a key. [A hedge](hedging-above-the-core.md) is a second step. Calls that are wanted as they arrive get a step each, and still share bundles | The old caller knew of names, roles and twins on every call |
| **Liveness** | One monitor in the directory, by host. Shards tell it of authentic packets and of unanswered probes. Steps, streams, services and the bulk lane only read it | There are six owners today |
| **Gates** | [In the core](gates.md), before a call joins a bundle, so that the simulator drives them. They read the echoed waits, which the core gives by peer. A step passes whole or not at all | Waiting work then costs nothing, and its failure is *not executed* |
| **Credit** | A page's credit comes from the bulk lane's scheduler, through the orders that a pass already hands over. The core only writes it into frames | One scheduler for a host's link |
| **Carrier** | Below `Sends` and `handle_packet`. A connection stands for the peer's address | Numbers lie above it, so a change of carrier repeats no call |
| **Credential** | The acceptor and the directory find a key by its `key_id`. TLS adds keys there, from its own thread | The handshake and the warm path do not change |

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| A slow call | It stays in its bundle's mask, and the others' answers leave without it | Moving it to a record of its own, as the prototype's design had it. That is a second state machine |
| Who sends a step | The shard's task, which first goes to the back of the runtime's queue | The first step's own future. If that is dropped, the others' calls stay unsent |
| A handler | Its future is polled once in the pass, and becomes a task only if it has to wait | A task for every call |
| A timeout | It resends a block of up to one packet, or else probes | Resending all. No timer can tell a loss from a queue |
| The driver | The endpoint's own, behind a switch that is read at run time. Every existing test then reached the new lane at once, and one build runs both | A second driver. It would have had to earn takeover, `fork` and event loops again. A cargo feature alone would have changed the lane of every build in the workspace |
| A call's result | A token and an event for each call | One result for a whole step, as first built. A service must hear of a refusal while the step's other calls still run |
| Sockets | Two for each shard | One. A host's own answers would wait behind its backlog of requests |

Its parts have entries of their own: [endings](endings-of-the-new-lane.md), [the server's memory](memory-at-the-new-server.md), [long messages](long-messages-on-the-new-lane.md), [recovery and paths](recovery-and-paths-on-the-new-lane.md),
[liveness](one-monitor-of-liveness.md), [sessions](shards-share-their-sessions.md) and [gates](gates.md).

## What kept it from being the default

    LANEBREAK_LANE=bundles cargo nextest run -p lanebreak-proto -p lanebreak-sim -p lanebreak

At ad3d89c2 that fails 57 scripted tests, 40 of the simulator's 227, and two of the endpoint's. Three of the swarm's seeds fail, none by a double run or a false outcome: 50000000993, 55000000052 and 55000000164.

| Part | What is wrong |
|---|---|
| Gates and the network | The gates [fail loads that the old lane carries](../runs/overload-on-the-new-lane.md): shallow uplinks after an outage, storms, a neighbour's deep queue, and heavy loss amid jitter. On held-out ordinary loads 67 fail, for bcfcbf23's 29 |
| Gates and handlers | A peer has one gate, so a backlog at one blocking method delays and sheds the quick methods of the same server. An independent review saw 28 quick calls refused under a load that fits, and thousands beside an overloaded method. The old lane refused none |
| Pulls | They have no backpressure. A simulated caller behind a flood of pulled pages fails 39,878 calls, where the old lane fails none. Pages' credit is to cure that. A lone response of 8 to 40 KB also takes one more round trip |
| Restarts | A slow server with hundreds of callers fails some of their calls as it returns from a pause or a restart. Moving a call to a successor takes one more round trip, which does not fit at 600 ms |
| Order of sends | A narrow step no longer passes a wide one (rule W6's policy) |
| Promises | P38: with over 40 dead ports a call waits about 6 ms, and does not end at once. P39: a port inherits its host's silence. Both need a checked change. P116 held by 20 bytes, and `idle_peers` now fails |
| Old scripted tests | Many speak the old wire or pin its times. The server's are ported, and the caller's are not, nor are the caller's planted bugs |
| Its shape | `Caller` has over 20 fields, which a dozen files extend: the old lane's fault again. A short call enters 79 files, for a target of 30 |

## What a review found

`crates/proto/tests/model/` checks bundles and channels against Once. [An independent review](../runs/the-review-of-wire-version-4.md) then attacked the state machines, and found no double run, wrong byte or false outcome. It found these:

| Find | Cause | Cure |
|---|---|---|
| After an outage, no hello left for a second (P28) | Probes of silent bundles took every token of the one retry budget | Hellos have their own, and a link's first RESET sends one at once |
| A handler outlived its deadline (P14) | A CANCEL that overtook its bundle gave it the longest deadline | The requests lower it |
| A call paid a round trip more on an old session | Each channel began with the first welcome's reading of the server's clock | A session has one reading, in an atomic, which every welcome and answer improves |
| Eight shards that began together kept eight sessions | Nothing made them meet | A shard with no open bundle moves to the directory's latest. They still send eight hellos |
| One packet of FETCHes drew 11,520 packets | Each was answered | A block leaves once in a pass |
| A server with a smaller `short_bytes` dropped whole bundles | It checked each request's size | The check went. A block's own limit is enough |
| 0.7 MB of a member's packets held 614 MB | A piece at a block's end takes the whole block | A channel holds at most a third of what is free (O7). Calls past a quarter are *overloaded* |
| A restart under 20,000 steps a second failed 420 that had time left | All left again at once, and more than either end could queue were dropped | A bundle stays unsent while its channel or the outbox is full |

## Which lane stays

The new one. The old one was deleted first, and the hundred failing tests were then mended on the one lane. With both in the tree, pages and the wire would each have been built twice.

| What had blocked it | What was done |
|---|---|
| Gates in the network | One law for processors and the network lost. [The old lane's congestion windows came back](windows-beside-gates.md), and the gates judge only processors. So the aim of 40 tuned constants is missed by far |
| Gates and handlers | [A gate holds only the slow methods](slow-and-quick-methods.md) |
| Pulls | They wait unsent, and [arrive as pages](pages.md) |
| Restarts, the order of sends, P38, P39, P116 and the old scripted tests | [Mended, with no promise changed](what-the-old-tests-found.md) |
| The planted bugs | [Planted again](../runs/planted-bugs-in-the-lane-of-bundles.md) |
| Its shape | Not mended. The lane has about 16,000 lines, for the old one's 10,900 |

**Keeping the old lane** would have kept a few simulated loads that now fail, and are in the known issues. It would have cost the cure of overloaded servers, idempotent calls, and about a third of a saturated host's rate.
