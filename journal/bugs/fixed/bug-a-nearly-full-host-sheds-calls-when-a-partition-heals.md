# A nearly full host sheds calls to healthy peers when a partition heals

Found as: an independent review, stress-2

Kind: Calls that fail though their load fits

Users see: If a host's only core is nearly full, and dozens of its peers come back from a partition, it can shed hundreds of calls to healthy peers in the next seconds. TCP fails none.

## How it showed

Host 0 makes 1,000 calls a second to 255 others, and serves as many. Firewall rules make each of its sends dear. A third of the others are cut off for 1.5 s. These calls failed between hosts that never were (P22):

| A send costs | At 44806875 | With reads bounded by time | With no partition | Over TCP |
|---|---|---|---|---|
| 0.45 ms | 239 to 1,609, in three runs | None, in three runs | None | None |
| 0.52 ms | Not run | 1,435 | 8 | None |

TCP was judged by a timeout of 1.9 s.

## Cause

Not proven. The partition costs host 0 about 1,800 more hellos, probes, retries and retransmits, for which its core has no room. A step is then shed whole, with its calls to healthy peers.
It may be [the bug of hosts that stay behind](bug-a-host-that-is-short-of-time-stays-behind.md), but here no host is paused.

## What was tried

Bounding a read by time only raises the load at which it shows. So does [sparing a server that is behind its first probes](../../decisions/a-host-that-is-short-of-time.md), which mends the simulated load at 179 us a packet, but not at 190.
On real processes with sends of 0.52 ms, 839 and 1,350 calls still failed. Keeping a silent peer's old losses out of the shared window failed 1,151 simulated calls, for 753.

A trace showed the shared window shut before the partition, by [hellos that only seemed lost](bug-a-busy-caller-took-its-hellos-for-lost.md). Mending that leaves about a third of the failures.
Also ignoring the losses of a peer that was gone left 1 and 114 calls, but [failed thousands in meshes](../../decisions/signs-that-mislead-a-caller.md). The host also sends about a tenth more packets than over TCP, for the handshakes of its quiet sessions (rule S5).

## Test

An expected failure in `lab/sim/tests/sim/fitting.rs`, beside an ordinary test of the lighter load.

    cargo test -p lanebreak-sim --test sim when_a_partition_heals

## Fix

A host's wait for its own processor no longer counts against a congestion window. [A gate](../../decisions/gates.md) takes it, whose target grows with the wait. The test fails no call, and is an ordinary one.
