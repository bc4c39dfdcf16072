# The model check and review of wire version 4

An independent review model-checked [the design](../decisions/wire-version-4.md), read it against the promises, and attacked [the new lane's](../decisions/the-new-lane.md) state machine on a virtual network.
It found no call that ran twice, got wrong bytes, had a false outcome or never ended, and no panic. It did find calls that fail needlessly, and some of those are [still open](#what-is-open).

## The models

    cargo test -p lanebreak-proto --test model wire_4 -- --include-ignored --nocapture

Each tries every order of events for two calls, with any packet lost, repeated or delayed. None has a counterexample, and each reaches every kind of ending.

| Model | World | States | With blocks in two pieces |
|---|---|---|---|
| `bundles` | Cancels before and after leaving, in one session | | 160,731 |
| | The server also crashes, closes or forgets | 18,388 | 344,848 |
| | The same, with one call declared idempotent | 19,101 | 357,727 |
| | The same, with both declared | 101,348 | 2,572,350 |
| `channels` | Two channels, a crash between any two stores, and any subset of the files. A close, a forgotten session, a full file and a dropped channel, in any mix | 252,878 | |
| `twins` | Two legs at one server, with cancels, forgotten sessions and a crash | 282 | |

The last column's three lower worlds take 20 s on four cores, and run only on request. The rest and the planted flaws take a few seconds.

The models are separate, so none has a bundle in two channels, or a twin that moves to a successor. They leave out handshakes, which the older model has, and deadlines, long messages and pages. They follow the design, and not the code.

All 32 planted flaws are caught. These rules were not in the design's first draft:

| Rule | Without it |
|---|---|
| CLOSED names the highest recorded number, and not the watermark. A watermark says nothing of a declared call | A declared call that ran ends *not executed* |
| A call has left once any piece has had it in its mask | A call that is cancelled before the last piece ends *not executed*, and runs |
| A verdict never replaces a response in its block | Pieces of two blocks are mixed |
| Shards set their bits atomically, even when their own file is full | A call runs twice |
| A forgotten session's name is erased before its bits | A call runs twice |
| The file of sessions is unlocked only when every shard has stopped | A call runs twice |
| A channel's slot is stored before its bit | A call that was never accepted ends *unknown* (P220) |
| A twin opens the first leg's channel, and does not run if that session is forgotten | A hedged call runs twice on one host |

## The design

[The design's entry](../decisions/wire-version-4.md#what-a-review-changed) lists the main changes. The review also asked for a layout for pages, a session for each eight shards, idle channels that shrink (P116), and key ids that the server chooses.
P137 will need a checked change, since pages do not use the second port.

## The state machine

    cargo test -p lanebreak-proto --features bundles --lib bundles::tests

The figures are from the virtual network, at 25ccb9c9 and after the fixes of 11b64f17.

| Find | Before | After |
|---|---|---|
| Probes of a silent server took every retry token, so the hello that would find its successor did not leave (P28, P220) | At 1,000 calls a second, a restart after 1 s of silence failed 839 calls | None |
| A CANCEL that overtook its bundle set the bundle's deadline to 1.9 s (P14) | A handler ran on past its deadline | It is stopped |
| The server's clock was read from the first WELCOME alone | After 25 quiet seconds, a call of 30 ms needed a further round trip | None |
| Each FETCH sent its blocks again | One packet drew 11,520 | 192 |
| Eight shards that began together | Eight sessions | One, if each is sometimes idle |

`hostile.rs` has two seeded attacks: an outsider that damages, replays and overtakes packets, and a member that sends arbitrary frames to both ends. Each runs 100 seeds, and passed 3,000.
The first fails if a WELCOME's signature is not checked, and the second if the parser's checks of pieces and ACKs are removed.
A further 3,000 seeds had restarts, lost files, one-way cuts, cancels and delays of up to 100 s, and kept Whole, Ends and Once. That test is not in the repository.

### What is open

At 11b64f17:

- **A restart under load overflows the caller's outbox (P28, P220).** Every lost bundle leaves again in one pass, and frames beyond 16,384 are dropped. At 20,000 declared steps a second, a restart after 1 s of silence failed 420 calls that had time left, and new calls waited up to 1.9 s. With 15,200 open bundles, no call that had time left failed.
- **Shards that always have an open bundle keep a session each.** Eight still had eight after 100 s.
- **A member can make one packet cost 1.7 ms**, by adding bundles in the middle of the 16,000 that its channel keeps.
- **All peers share one budget for hellos.** From the code, many dead peers would delay the hello to one that has returned. This was not run.

Two more belong to parts that are not built. A member's 0.7 MB of packets held 614 MB in one channel (O7). An outsider that relays its own WELCOME gets a session's answers sent to itself (V3), and `hostile.rs` has an ignored test for that.
