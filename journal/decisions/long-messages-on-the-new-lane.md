# Long messages on the new lane

**The problem.** [The new lane](the-new-lane.md) has one record, timer and acknowledgement for a bundle of calls. A long message lives for up to two seconds, and is cancelled, refused and freed by itself.
The bulk lane names it by its call's number, and was not to change.

## The rules

They replace the old lane's rules with the same numbers.

**M2.** A long request is the only call of its bundle, and its block is its head. Any call may get a long response, whose head is a block of its own. There are no invitations.
A server records a long request's number with its head. The application gets the call, and the watermark passes it, only once the request is whole.

**O6.** An ACK's `mask` frees the long responses of a bundle that is still open. *Policy:* one leaves at once for a response that is no longer wanted, and otherwise after 16, or when no other is awaited.

**A4.** A server gives up a response by a STATUS in which its call is both *working* and *answered*.

**D4.** A long request is polled by a copy of its head, which states `start_by` anew. The server keeps the latest.

**R8.** A server answers each such head by a PUSH_WINDOW. *Policy* (`server/crowd.rs`): the window is what the channel's share of memory holds, up to 6,144.
A shard is *crowded* if it is behind, and has more requests waiting than 256 and than it received in 100 ms, unless its full link explains up to 2,500. Once that has stood for 150 ms, its channels share twice that number, and each gets at least 8.
*Policy* (`caller/pushes.rs`): a caller begins with 2,048. Pushes of one *kind*, by the logarithms of their lengths and timeouts, wait in one queue. The shortest kind goes first, and each may have a sixteenth of the window whatever the others have.
A waiting push is shed if it has less time left than 1.25 times what the latest took. For the next 100 ms, pushes need 30% of their time to spare.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| Long requests in shared bundles | One each. Their frames still share packets | A mask for each of sending, withdrawn and returned. A block's size depends on the peer's parameters, which a forming bundle does not know |
| Who cleans up | One function, after anything that ends or cancels a call. It compares what the bulk lane has with what is still open | A hook in each way of ending. Drains, gates, hedges and holds were being written at the same time, and needed none |
| When the watermark passes a push | When it is whole. A push that is cut by a restart then runs at the successor | With its head, as in the old lane, where that push ends *unknown* |
| The round trip, which the server's bulk lane needs | The caller states it, in 4 bytes of each REQUESTS | From the welcome to the first packet, as in the old lane. A channel may open minutes after its session's welcome |
| Backpressure on pushes | The server states a window. One number covers both its memory and its processor | The old lane's bit, with a window, seniority and passes at each caller, and a server that ignores heads for a *spell* when it is full |

## What went wrong on the way

| First form | What it did |
|---|---|
| No round trip at the server, so that the bulk lane took 50 ms | Six scripted tests failed. One wait for silent senders' credit took 152 ms, where 9 are allowed |
| An ACK for each long response | 100 packets for 100 pages, where there are now 7 |
| No window | 3,014 of a burst of 6,000 pushes were refused at a server with little memory |
| A window only in answer to a new head | A burst that was announced whole never learned of the crowd, and 1,105 of its 3,000 calls ended *unknown* at a late caller |
| Shedding after 60% of a push's time | 9,574 of 16,000 pushes in a lasting overload waited out their time, where 1,600 may |
| A least window of 8 for each kind | One of 40 urgent pushes was shed behind a burst |

## Figures

Simulated, on a third of each family's loads, at 12bfe03c. Each cell is the new lane's over the old one's. No call failed on either, outside the overloads.

    lanebreak scoreboard --quick --save old.json crowds pages late-threads long-overloads hardships
    LANEBREAK_LANE=bundles lanebreak scoreboard --quick --baseline old.json crowds pages late-threads long-overloads hardships

| Family | Loads | Goodput | Step P99 | Long calls' mean time |
|---|---|---|---|---|
| `crowds` | 58 | 0.96 | 0.95 | 1.06 |
| `pages` | 15 | 1.01 | 1.03 | 1.01 |
| `late-threads` | 25 | 1.00 | 1.00 | 1.01 |
| `long-overloads` | 5 | 1.01 | 0.72 | 1.00 |
| `hardships` | 25 | 1.01 | 1.02 | 1.05 |

The worst load is `crowds:24`, at 4.3 Gbit/s for 18.8. On a later build it had 16.0, with no change aimed at it.

**The main job**, on real processes and 32 idle cores, in turn. The new lane is that of a6e6ce1d. No call failed.

    LANEBREAK_LANE=bundles unshare -Ur lanebreak figures default --quick --transports lanebreak,tcp-careful

| | bcfcbf23 | The new lane |
|---|---|---|
| Flood P99, us | 1,431; 2,039; 1,506 | 1,817; 1,402; 2,989 |
| `tcp-careful`'s, us | 3,875; 2,391; 3,797 | 2,481; 3,976; 6,062 |
| The ratio | 0.37; 0.85; 0.40 | 0.73; 0.35; 0.49 |
| Quiet P50, us | 571; 640; 553 | 477; 477; 472 |
| CPU a step, us | 1,654; 1,813; 1,678 | 1,528; 1,530; 1,523 |
| Goodput, Gbit/s | 9.13; 9.03; 9.08 | 8.95; 9.08; 8.89 |

The tail follows the time that the host stole, which was 0.02 to 1.09%, and the ranges overlap. So **these runs show no gain in the tail**, and its median is 21% higher.
In one simulated `incast` the new lane's flood P99 is also higher, 1,962 us for 1,706, at 8.70 Gbit/s for 8.84. That has not been traced.

## What is missing

- Pulls had no backpressure, and a lone response of 8 to 40 KB took a round trip more than on the old lane. [Pages](pages.md) cured both.
- A step with a push may be shed in part, as on the old lane.
