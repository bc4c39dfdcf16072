# TCP below the lanes: a connection is one more socket

**The problem.** Where a firewall dropped UDP, every call failed after 1.84 s while `/readyz` said 200, so a would-be user had to keep gRPC deployed beside Lanebreak.
The cure had to keep Whole, Ends, Once and Moves, cost a call by UDP nothing, and add no second state machine for calls.

**The design.** The lanes' sealed packets go over TCP unchanged. A server knows such a caller by its usual address with a number in the IPv6 flow label, which the kernel never gives by UDP.
So a change of carrier is a change of address, which rules V2 and V4 already handle for NAT. The protocol's core gained one callback and one test of an address. [The guide](../../docs/tcp.md) has the behaviour, and section C of [the protocol](../../docs/protocol.md#c-carriers) the rules.

## Options

Only those with figures were built.

| Question | Chosen | Rejected |
|---|---|---|
| Where TCP goes | Below `Transmit` and `handle_packet` | A second transport for calls, which would need its own proof of Once across a change. An eighth *path*, which would put TCP into both lanes' steering and the simulator |
| How a server finds the connection | The number in the address. An answer goes back by the carrier of its question, with no lookup for callers by UDP | A table by the caller's address: pods behind one router all state port 7400. The connection's own source port, which may equal another process's UDP port |
| What falls back | Each lane of each peer, alone. The two have the same code, and a pair that only makes short calls opens none for bulk | The whole peer, which takes short calls off UDP when only port P+1 is closed, and needs the two connections tied together |
| Who reads a connection | The lane's own reader, through an epoll that it waits on anyway. Leases, takeovers and Python's loops needed no change | A thread of the carrier's. That is one more waking at each end of every call, and a queue that callers cannot see |
| What shows that UDP is blocked | Silence only raises a doubt. Eight echoes decide, which are answered ahead of the lanes' queues | Silence alone: an overloaded server is silent too, and would draw a connection from every caller just then |
| The handshake | Three messages signed by a key that both hold, before any packet | The session's own HELLO over the connection. Strangers' packets would then reach the lanes, a recorded HELLO would hold a connection, and with only P+1 closed the WELCOME by UDP always wins |
| A wrong key | For 600 ms the caller's own hellos draw a REJECT that it makes itself | A second way to word errors. With the REJECT, rule F3 and certificates' own reasons apply as by UDP |
| Rations of attempts | None of its own: an attempt needs a doubt, and a doubt needs a try, which the retry budget rations | A token bucket for connections |
| Probes and tests of the MTU over TCP | They stay. Their budgets bound the waste | Switching them off, which is a mode in both lanes |

A silent peer can no longer be spared all connections, as it was [with certificates alone](certificates.md): nothing tells a dead host from a blocked one. It gets two SYNs a second, beside the hellos that it got anyway.

The listener and its [bounds on strangers](certificates.md#strangers) moved from `crates/tls` to `crates/tcp`, and serve both.

## What it costs

Both commands ran three times on a VM with 32 AMD EPYC cores, each transport in turn. The VM's host was busy: its cores waited 13, 68 and 20 s in all in runs of a minute, so the second run says little of either transport.

    lanebreak figures default --quick --transports lanebreak,tcp-dscp -- --no-udp        # under `unshare -Ur`
    LANEBREAK_TCP=true lanebreak bench --only bulk      # in a network namespace whose loopback drops UDP

| The main job, runs 1, 2 and 3 | Lanebreak over TCP | `tcp-dscp` | Ratio |
|---|---|---|---|
| Quiet step, P50, us | 1,264, 13,970, 797 | 751, 1,795, 620 | **1.68, 7.8, 1.29** |
| Quiet step, P99, us | 3,911, 109,743, 2,703 | 2,582, 7,838, 1,766 | 1.51, 14, 1.53 |
| Flood P99, us | 9,438, 202,127, 6,214 | 11,068, 26,689, 4,218 | |
| Goodput, Gbit/s | 6.7, 4.8, 7.0 | 9.0, 6.6, 9.3 | |
| CPU a step, us | 3,149, 3,670, 2,604 | 1,570, 1,719, 1,521 | |
| Failed calls | 0, 3, 0 | 0, 0, 0 | |

**The aim for a quiet step, 1.3 times TCP's, is missed.** The second run is far worse than TCP's, and why has not been found. The CPU time has not been profiled. Each read asks two epolls and the UDP socket too, and every partition that shares a connection is woken for it.

| Shards on loopback, as a multiple of TLS's rate | One of 64 MB | 16 of 16 MB |
|---|---|---|
| **As built** | **6.1, 5.6, 7.3** (38 to 47 Gbit/s) | **1.11, 1.28, 1.24** (60 to 63 Gbit/s) |
| With one connection | 0.30, 0.67, 1.26 | 0.09, 0.12, 0.16 |
| Without the kernel's stamps | 0.23, 1.33, 3.4 | not finished in time, 0.49, 0.93 |

The aim was 0.7. TLS has one connection for a lone shard and eight for sixteen. No UDP was delivered in these runs, by the kernel's count. The rejected variants are the branch `tcp-experiments`.

A first call behind a firewall took 0.28 s, and a first long one 0.10 s more, or 0.33 s if only port P+1 was closed. That is one run between two namespaces on a busy machine.
A batch by UDP pays two loads and a comparison when it is sent, and a comparison when it arrives. That has not been measured. The product grew by about 2,100 lines.

## Wrong guesses

| Guess | What happened | Cure |
|---|---|---|
| One connection is enough for bulk | Eight threads waited for one lock and one reader, as the table shows | A connection for each of eight *slots*, by the byte that picks a packet's thread, opened when that slot is first sent to |
| Times of arrival do not matter over TCP | A late reader looked like a queue in the network, and the pace of grants fell | `SO_TIMESTAMPNS`, which TCP has too |
| TCP controls congestion, so the bulk lane should ignore delay | Goodput was about the same, and the flood's P99 rose to 198 to 306 ms, which is TCP's timeout | The lane keeps its controller |
| A connection needs one reader, which follows whoever sends most | A calling partition with no open call leaves its sockets unread for a lease. With two partitions in use, a quiet step took 14 ms | Each partition that sends reads it |
| Attempts at a dead peer should back off, to 2 s | The audit and an independent review both found a server that stayed unreachable for 1.7 s after its return | Two SYNs a second. Only a port that fails handshakes is left for longer |
| Each lane can find out alone that a firewall has forgotten it | The review saw the two waits of 900 ms add up, and a long call fail | 250 ms, and the express lane's break renews the bulk lane's connections |
| Old unanswered sends should lapse | The review's rare calls with timeouts of 0.1 s never fell back | They count until an answer comes |
| Half a second is soon enough for the next SYN | An outage of 0.7 to 0.85 s ended 13 of the review's 333 quiet streams, and none by UDP | A SYN every 100 ms in the first second after a break. The review's load has not been run on this |

## What checked it

- The audit's scenes `firewall`, `tls_firewall` and `no_udp`, at one seed on four shared cores: 184,532 calls and 1,067 streams through 68 blocks of UDP, 11 kills, 20 cuts, 10 pauses and 6 drains. Whole, Ends and Once held.
  **Moves broke in `tls_firewall`**: six requests of 30,270 waited over 500 ms, and those that were looked at 551 ms. UDP had been blocked again 0.3 s after it was opened, and the fallback then rested twice. One rest has gone since, and the scene has not been played again.
- The fuzz target `tcp` is written, and its checks run on fixed inputs in the tests. It has not been run under a fuzzer.
- Still open, from the review: if only the connection for pages is dropped in silence, nothing replaces it for many seconds, and each pull takes 70 ms meanwhile.
