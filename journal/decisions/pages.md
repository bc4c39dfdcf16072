# Pages

**The problem.** A response of 16 KB to 4 MB began in the express lane, was handed to a bulk thread, was announced, planned and granted there, and was handed back.
That cost more than its bytes did. On [the new lane](long-messages-on-the-new-lane.md) a lone one also took a round trip more than before, and pulls had no backpressure.

## The decision

A pull's request carries its credit, and the response comes in the call's own channel, on the thread that has the call. The rules are E1 to E5 and R8 in [the protocol](../../docs/protocol.md).

**Pages do not take their credit from the bulk scheduler**, which was the plan. That scheduler belongs to the bulk thread, so asking it is the hand-off that was to go.
Instead each partition has a small window that follows delay, and an endpoint takes pages only while its scheduler has nothing to decide.
Whatever needs a plan takes the bulk lane as before: a backlog of 40 ms, a message of over 4 MiB, a round trip of 1 ms, or heavy loss. So pages need no pacing, no fairness grants and no sharing between endpoints.

The price is that pages gain nothing while a shard arrives, across zones, or for a method's first call. And the bulk lane keeps its lone grants, spinning, convoys and held reports, which longer messages still use.

**Pages have no channels of their own**, as [the wire's sketch](wire-version-4.md#pages) had it. The window keeps what a step can queue behind to 512 KiB.

## Each change alone

A simulated caller with half a core, under a flood of pulls at 4.4 Gbit/s (`lab/sim/tests/sim/pages.rs`):

| | Failed calls | |
|---|---|---|
| No backpressure | 39,878 | |
| Pulls wait unsent at a crowded caller (R8) | 0 | The longest stall is 646 ms |
| Pages | 0 | The slowest page takes 11 ms, and the caller carries 5.4 Gbit/s for 3.3 |

Real processes on loopback. The machine was shared, so these show direction only.

| Change | Effect |
|---|---|
| A window of at most 256, 512 or 2,048 KiB | 58, 53 and 44.5 Gbit/s at 256 KB with 64 in flight. 512 KiB was chosen, to leave room for a real path |
| The wide cipher for bodies of 1,024 bytes or more (K3) | The narrow one had taken 27% of the processor time |
| Packets whose bodies are multiples of 128 bytes | An odd last block had taken a quarter of the cipher's time |
| No pages for 3 s after the bulk lane has overflowed a port | Without it, eight simulated pullers in lockstep lost 6,928 packets, against the bulk lane's 1,489 |

What remains is the cipher (28%), the kernel's copy (14%), handling packets (8%) and prefetching (8%).

Holding pulls changed the draws of other simulated loads, and so showed four faults of the bulk lane:

| Change | Effect |
|---|---|
| Long responses are polled once for each channel, not for each bundle | Behind a slow bottleneck, 0 of 48 seeds fail for 2 |
| Marks do not cut a flow below 10 Mbit/s while its time is short | 0 of 64 seeds fail. A floor for every flow lost 38,000 to 65,000 packets behind a slow uplink |
| Only a slight cut is undone in a hurry | 0 of 64 seeds fail for 1. Undoing any cut overflowed slow uplinks |
| A host that lacks cores caps the credit that is on its way | The longest stall among 9,000 messages fell from 446 to 369 ms, in the median |

## What was wrong

- **A server was told of long responses only after 16, or after the last.** An independent review lent responses from a bounded pool, and the calls that were still open waited for their deadline.
  Now each is acknowledged within 1 ms, unless a floor has done it, and polls repeat that.
- **On a link of 10 Mbit/s with a deep buffer, pages were sent twice**, and 75 of 320 calls that fitted failed. Their credit lapsed, and the bulk lane sent them again.
  The window heard only the bare chunks, which were quick, and so grew. Now only bytes are samples, also after their page has gone, and one that is 20 ms late makes pages rest.
  That alone still failed 15 calls, since each rest was over by the next step. So after such bytes a channel gets no credit while its latest response in the bulk lane was that slow.
  Judging by the bulk lane alone would spare the first try too, but raised the short calls' P99 to 16 ms in `waiting_pages_do_not_fill_a_slower_bottleneck_at_the_top_priority`. That has not been traced.
- **Pages returned 100 ms after a backlog, so work that comes in rounds tried them in every round.** Eight simulated pullers at a port of 2 Gbit/s then dropped 3,342 packets in the mean of 24 seeds, for 1,191 before pages.
  A first window of half the size gave 2,959, and resting after any three bad rounds 2,998. Pages of at most 2 MiB gave 1,515, but only by leaving that load out. Now a backlog stands for three times its wait, and the mean is 1,671.
- **Capping fairness repeats at 80 ms**, and **cutting deeper after heavy loss**, helped no load.
- **Senders behind a slow uplink** still cost a fast one calls in 3 to 4% of seeds. The shared controller's ambient delay climbs to 118 ms, and the fast flow then joins it and overflows a port.
  Neither quartering that delay nor forgetting it when the delay collapses helped.

## What is missing

- Pushes came later: see [pushed pages](pushed-pages.md).
- Nothing has been measured on a real network card, where packets of different channels may not be coalesced.
