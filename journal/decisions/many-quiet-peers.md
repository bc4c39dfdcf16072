# Many quiet peers

**The problem.** Among 19,200 endpoints a pair speaks every 3.4 s. So nearly every call finds its peer's state cold or asleep, and shares no bundle. [Declared methods](idempotent-methods.md) remove the handshake. This entry has the rest.

All timings are from an idle machine of 32 cores, three runs of each build in turn. bcfcbf23 ran with the same lab commands. TCP is unencrypted, with a kept connection to each peer and no framing.
That is leaner than the multiplexed TCP against which the targets were set: bcfcbf23 takes 2.3 times its processor time, and took 1.7 times the other's.

## Lookups

    unshare -Ur lanebreak lookups declared --seconds 3

| | bcfcbf23 | Declared, at first | Declared | Undeclared | TCP |
|---|---|---|---|---|---|
| Packets a call | 3.82 to 3.86 | 2.25 | **2.25** | 3.83 to 3.92 | 3.32 |
| CPU a call, both ends, us | 70; 78; 79 | 51; 45; 42 | **46; 48; 49** | 65; 72; 73 | 37; 31; 32 |
| The server's part | 41 to 46 | 22 to 29 | 23 to 25 | 34 to 38 | 15 to 21 |
| Step P50, us | 1,686; 1,843; 2,178 | 1,268; 1,129; 1,021 | **1,091; 1,157; 1,209** | 1,650; 1,747; 1,808 | 939; 753; 826 |

**Both of the targets against TCP are missed**: 1.5 times its CPU for 0.9, and 1.4 times its P50 for 1.0. The kernel's part of a call is about half of TCP's. The rest is a flat profile of cache misses: no function has over 6%.
Of a declared call, sends are 23%, the allocator 9%, the server's waking of a channel 4% and its sweeps 5%.

| Change | Its gain |
|---|---|
| Eight hellos are read together, and answered in one pass of any serving partition that is free. The dealer of hellos went, since the acceptor deals sessions | Answering hellos fell from 21% of an undeclared call's profile to 13% |
| A lone bundle's channel is swept once, and not twice | Sweeps fell from 6.6% to 5.4% |
| A quiet peer costs no search of the directory | 2% of the profile |
| A channel's ring begins with one place | None that showed |

These shares are from single profiles on a busy machine. No gain shows in the table's declared calls, since callers' peers began to sleep in the same hour, and the caller's part rose from 20 us to 24.

## A hot server

    lanebreak bench --only fleet --fleet-rate 56250

**The 36 to 40% of failed calls were the load generator's.** It shared four cores with the server, and ran all 19,200 callers on one thread. With four cores for the server and others for its callers, bcfcbf23 fails none either.

| | bcfcbf23 | At first | Last | TCP |
|---|---|---|---|---|
| Steady: failed; the server's CPU a call | 0; 37 us | 0; 30 us | 0; 29 us | 0; 24 us |
| Paused for 1 s: back in, ms | 1,050; 1,032; 941 | 956; 869; 918 | **1,873; 725; 1,665** | 302; 293; 265 |
| Its failed calls | 0; 0; 0, and earlier 517; 0; 3 | 0; 0; 0 | **6; 0; 27** | 0 |
| Killed for 1 s: back in, ms | 1,454; 1,483; 1,429 | 1,973; 1,568; 1,659 | 1,761; 1,989; 2,148 | 309; 304; 306 |

**The return from a pause misses its target, and the last build is worse than the first.** [One cause](a-pass-finishes-what-it-starts.md#the-hot-server) was found later. The changes above lie between the two, and so do the congestion windows, sleeping peers and new rules for hellos.
In any build a pause draws about 200,000 more packets, ten from each caller, which the server must read or drop before it catches up.

## Sessions

A caller opens one session with each peer, whatever its partitions: [they share it](shards-share-their-sessions.md).

## Flows

Eight endpoints among 19,200 have 153,600 flows, since both ends of a pair call by the same two ports. But a channel that had repaired a loss by another source port stayed there, and a fleet's sessions hardly ever end. So most pairs drifted off the first path.

    cargo test -p lanebreak-proto --lib 200_000 -- --nocapture

| A host's flows, on the virtual network, if each is tracked for 120 s | Loss of 0.01% | 0.1% |
|---|---|---|
| A channel stays | 348,340 | 467,558 |
| **A quiet channel goes back after 10 s** | **157,802** | 198,795 |

Going back every 10 s would delay a third of the calls to a peer whose first path is dead, by calculation. So after a failure it stays for 100 s, and then for 1,000.
Not counted: long messages' flows, timeouts of late threads, and an outage, in which each pair with a call may try all seven other paths. No real kernel's table was read.

## Are the batches of hellos the cause of the slower return?

One build was compared with and without them, on a host whose cores were often taken away. That settled nothing. Without them the server was back in 2,763, 1,812 and 2,494 ms, and 3,340, 47 and 97 calls failed.
With them it was back in 4,409, 2,123 and 1,394 ms, and **70,690**, 439 and 0 failed. Only the last of those runs had a fairly quiet host. So the return is slow either way, and on late cores it can collapse.
