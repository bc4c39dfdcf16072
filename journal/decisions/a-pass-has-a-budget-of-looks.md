# A pass has a budget of looks

## The problem

Each look at a peer walked all of its unsent bundles, and a peer was listed for each new bundle. [The first fix](../bugs/fixed/bug-one-pass-walked-a-backlog-hundreds-of-times.md) listed a peer once if it had over 128 bundles. [That narrowed the fault, and did not end it](../bugs/fixed/bug-a-pass-grew-with-its-backlog.md).

## The design

| Type | What it owns |
|---|---|
| `Unsent` | A peer's new bundles, those that wait, and how far its sweep has come. A bundle that ends leaves it at once |
| `PeerStack` | The peers to look at in this pass. Each comes once |
| `PeerQueue` | The peers that wait for a sweep, once each, and those that wait for the shared window, up to 128 times each |

A look takes up the oldest bundles until 32 have had to stay, and then the new ones. A *sweep* sees to the rest. It begins at the peer's timer or at a welcome, and stops for each pass after 512 looks.
So a pass makes at most 512 looks, 32 more for each peer that one of its inputs or timers names, and one for each new bundle.

## Options

| Option | Result |
|---|---|
| Only a flag for each list | Not built. Each new bundle would still walk its peer's backlog |
| Only a budget | Not built. Each new bundle would begin a walk, and passes would never rest |
| A queue for each kind of bundle, each stopping at its first that stays | Not built. There are dozens of kinds, by patience, idempotence, urgency and length, and a change of the peer's state still changes the slots of all |
| One place for each peer in each list, the first that it got, and a front of 16 | Built, and kept in the history. The most looks were 850. But it changed who goes first under congestion: see below |
| **The old order of peers, bounded, and a front of 32** | Chosen |

With one place for each peer, four tests of simulated loads and the scenarios' snapshot changed. Switches in a scratch build showed which rule did what:

| | `deep-neighbour`, seeds 1 to 3 | `meshes:733`, ceiling 300 | Sixty receivers |
|---|---|---|---|
| One place each, front of 16 | 24 shed | 319 failed | Changed |
| A ready peer keeps its latest place, not its first | None shed | 355 | |
| And a timer's peer is ready, not only swept | None shed | 314 | |
| And a blocked peer keeps several turns | | | Changed |
| The same, with a front of 128 | | | As before |
| All as they were | None shed | Under 300 | As before |

On 40 further seeds of `deep-neighbour`, the first row shed 1,984 calls in one, and the last row none. That may be chance: any small change moves `meshes:733` between 30 and 400.
To tell would take the scoreboard, and a new policy for congestion was not the aim. So the order stayed, and only its cost changed. The front is 32, since the sixty receivers have about 17 bundles each.

## The quiet path

Instructions for a warm call of 100 bytes at both ends of the protocol, by Callgrind, in the dev profile:

| | A lone call | Each of a step of 50 |
|---|---|---|
| 0e476101 | 32,770 | 13,226 |
| The first design | 33,191 | 13,307 |
| Chosen | 32,724 | 13,279 |

Both designs include the terms that [an open call now keeps](../bugs/fixed/bug-a-call-that-was-packed-again-lost-its-urgency.md). The chosen one no longer settles a leaving bundle's accounts twice.

## Wrong guesses

- That whoever needs a peer's earliest deadline could read it off the front. A hasty call behind a thousand others then waited out its time behind a NAT, and an existing test said so. `Unsent` now keeps that deadline.
- That a second look at a peer in one pass is only waste. Among the blocked it is a second turn, and busier peers get more of the window by it.

## What is left

A step's own bundles are all looked at in the pass that takes it. While every pass uses its budget on fronts, sweeps wait, and a call in the midst of a backlog may learn late that it could move.
