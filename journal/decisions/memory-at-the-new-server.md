# What the new lane's server holds, and for whom

**The problem.** [The new lane's](the-new-lane.md) first server had a limit for each shard and little else. It did not count handlers that outlived their bundles, ignored calls for which it had no room, let one packet cost 1.7 ms, and kept an idle peer above P116's 2 KB.

## The rules

These replace their namesakes in [the protocol](../../docs/protocol.md) when the old lane goes.

**O7.** *Policy* (`server/room.rs`): all of an endpoint's channels share `memory_bytes / 2`, within 64 MiB to 1 GiB, by Choudhury and Hahne's dynamic thresholds. A channel may hold a quarter of what the others leave. Its new calls are *overloaded* from a fifth on, unless they are marked urgent, and its long requests from a sixth.
It holds its bundles, its duplicate table, its saved answers, and the requests of all handlers that have yet to answer, even after their deadline. A verdict for which there is no room is sent once, and its call is *forgotten* from then on. An answer of over 256 bytes for which there is none is sent once, and is *response refused* if it is lost.

**W7.** *Policy:* a shard's waiting frames hold at most 64 MiB, and a channel's at most 4 MiB. One copy of a block waits. Within a priority, the frames of an earlier pass go first.

**R3.** A server that has said that it is working follows each block of answers with a STATUS, in another packet. One that is 10 ms behind leaves that out, and ignores a retry that lay in its socket together with the last frame about its bundle.

In an echo, `held` and `clock` are as of the seal. A block's `queued` is that of its own calls. A STATUS says how long the shard's latest answered call was queued, or the bundle's own age if that is less.

## One limit for all shards

| Option | Verdict |
|---|---|
| A limit for each shard, and a reserve for answers, as in the old lane | The reserve only undoes the division: it gives a lone caller's answers the room that they would have had with one partition |
| One count, which a shard writes when it is 256 KiB out | It overshot, by up to that much for each shard. Sixteen greedy channels held 67.4 MB of a limit of 67.1, which left a newcomer nothing |
| **One count, in which a shard claims up to 256 KiB ahead, and less as memory runs out** | Chosen. The reserve goes. A warm call reads the count and does not write it |

A lone caller's share is also eight times what it was on a large host. So long requests are no longer ignored while they wait for room, and that rule's seven constants go. The server states a window for them instead.

## Refusals

A bundle is judged once, when its block is whole, since a drain's exemptions and the urgent flags are in the block. Only a channel that cannot even keep the pieces is refused at the first.

| Question | Chosen | Rejected |
|---|---|---|
| No room for the verdict either | Record the numbers, which in order cost no memory, and say it once | Ignoring the frame. Its caller repeats it until the deadline, and then says *unknown* of a call that never ran |
| Which calls are urgent | A flag on the request, from its caller. A member that lies gains the room between a fifth and a quarter | A list of methods from the driver. Handlers call a request urgent by its body, and a stream's method is inside its envelope |
| A handler that outlives its bundle | It counts until it answers, so the driver must answer calls that nobody wants. A test of the endpoint checks that for each kind of handler | Counting by the ownership of the request's bytes, which needs an allocation for each bundle |

**A wrong guess:** that the 4,096 gaps of a duplicate table were a bound in themselves. Once the siege's member spoke the new wire, 1,200 sessions of gaps held 157 MB against a limit of 64 MiB. A full channel may now add only a few gaps.
Two of the siege's tests had been passing on the new lane without sending one valid frame, and now check that their frames are taken.

## What one packet can cost

Each packet has 73 CANCELs. The times are the least of five on a busy machine, and only show the order of size. The 1.7 ms is an independent review's, with its own packet.

| The member's numbers fall | Before | After | By |
|---|--:|--:|---|
| Amid 16,000 bundles | 1.7 ms | 0.05 ms, or 0.14 with full masks | The old lane's table, made generic: a ring of the latest 64, and trees behind it |
| Before 2,800 gaps, with every other bit of each mask set | 1.2 ms | 0.2 ms | Recording a mask in one move, and not number by number |

A ring with tombstones was not built. An ACK of a wide range would walk them all, again and again.

## Idle peers

`crates/lanebreak/tests/idle_peers.rs` weighs a peer with one channel each way, 3 s after its last call. P116 allows 2,000 bytes.

| | Bytes |
|---|--:|
| At first | 2,357 |
| Paths and terms are added, and the server's channel sleeps: it keeps its addresses and counters, and derives its keys again when a packet comes | 2,118 |
| The table of waking channels shrinks, and a caller's list of open bundles starts with room for one | 2,034 |
| Bundles that wait for a watermark move from each peer to the shard | 1,993 |
| Each channel gets its own pace of retries | 2,057 |
| A sleeping channel keeps its first addresses only if they have changed, and a session only a hash of its nonce | 1,980 |

**That margin is thin, and the caller's half does not shrink.** A peer that eight shards call costs the caller eight channels until they are dropped after half a minute, as eight partitions' sessions did in the old lane.
Waking costs three key derivations and an allocation. That was not measured in a fleet whose calls all find their channels asleep.

## Messages that are kept

A slice keeps its whole block alive, so a response of one byte could hold 16 KB for as long as an application kept it. The pool already bounds what its slabs pin, at 1 MiB.
So blocks of up to a slab's length now come from the pool, and a message is copied out only if its block has an allocation of its own and is over twice as long. A warm call copies nothing more.
Blocks of answers have a second pool, since a quiet caller's are kept for two seconds and would pin the slabs of requests. That saved two allocations for each bundle.
