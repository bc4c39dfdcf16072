# The new express lane: its seams, and what is built

**The problem.** The old express lane keeps a record, a timer and a number for each call, and a short call enters about 90 files and 11 locks. Two rounds of tuning reached parity with TCP at best.
So the lane is being written again, beside the old one, around the *bundle*. [Wire version 4](wire-version-4.md) has its packets. This entry has the seams of the code.

**No endpoint uses it yet.** It is behind the cargo feature `bundles`, and `lanebreak mesh --transport bundles` is its only user. [Its first figures](../runs/first-figures-of-the-new-lane.md) are apart.

| | |
|---|---|
| `crates/proto/src/wire/bundle.rs` | The frames |
| `crates/proto/src/express/bundles/` | The state machines, with no I/O and no clock. `tests/` runs them on a virtual network |
| `crates/lanebreak/src/express/` | [The driver](the-driver-of-bundles.md), which both lanes share |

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
| **A step** | One record and one token, which comes back with all results. `step` only forms bundles | Steps that are made between two passes share their sends. Without that the prototype made 1.07 of TCP's rate, and with it 1.80 |
| **Shards** | They share only the directory and the acceptor, which a handshake and a channel's first packet touch. Trust and last-heard times are atomics, written at most every 10 ms and 1 s | With one shard the prototype's hot host collapsed |
| **Growing with load** | A server has all of its shards' states from the start, and one reader may serve several. More readers are a change of the kernel's sorting, and move no channel | A channel's duplicate table must never be in two places |
| **Above the core** | The core knows an address and a key. A hedge is a second step. Calls that are wanted as they arrive get a step each, and still share bundles | The old caller knew of names, roles and twins on every call |
| **Liveness** | One monitor in the directory, by host. Shards tell it of authentic packets and of unanswered probes. Steps, streams, services and the bulk lane only read it | There are six owners today |
| **Gates** | In the calling shard, before a call joins a bundle. They read the echoed waits. A step passes whole or not at all | Waiting work then costs nothing, and its failure is *not executed* |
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
| Sockets | Two for each shard | One. A host's own answers would wait behind its backlog of requests |

## What is not built

Each of these must be there before an endpoint may use the lane.

| Part | What is missing |
|---|---|
| Long messages | Any request or response over 8 KiB is refused. Heads, hand-offs to the bulk lane and pages |
| Congestion | [The gates](gates.md) are built, but in the network they [fail loads that the old lane carries](../runs/overload-on-the-new-lane.md) |
| Endings | No fail-fast and no monitor of liveness. A wrong key is reported only at the deadline (F3). Dead peers' hellos share one budget with a returning peer's |
| Networks | One path, and packets of one size. A caller answers no challenge (V1, V3), and tests no terms (T) |
| Keys | Only the first key calls. No roles, policy, rotation or revocation |
| Hedging | No `twin`, and the welcome's tenure is zero |
| Sessions | Shards that begin together each send a hello, and those that always have a bundle open keep their own sessions |
| The driver | Only Tokio, with its timers of 1 ms. No watchdog or takeover, blocking handlers, polling, `fork`, metrics or spans. Shards are fixed at the start. A step of the wall clock is not told from a wait in the socket |
| Checks | The simulator, the endpoint tests, the audit and the caller's planted bugs do not reach it |

## What a review found

`crates/proto/tests/model/` checks bundles, channels and twins against Once. [An independent review](../runs/the-review-of-wire-version-4.md) then attacked the state machines, and found no double run, wrong byte or false outcome. It found these:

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
