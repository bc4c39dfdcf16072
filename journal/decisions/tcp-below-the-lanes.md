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
| The handshake | A knock and a greeting, and then three messages signed by a key that both hold, before any packet | The session's own HELLO over the connection. Strangers' packets would then reach the lanes, a recorded HELLO would hold a connection, and with only P+1 closed the WELCOME by UDP always wins |
| Sparing another program at the port | The caller sends one byte and waits for a greeting, which costs a round trip | A server that speaks first, which would send that program nothing. But TLS shares the port, and its clients speak first. A bit in the WELCOME, which says nothing before a first contact or after a restart |
| A dead flow beside live ones | While TCP carries the packets, echoes also leave by one spare port, which is replaced every 10 s | Using that port before the fallback too, which [failed calls](../bugs/fixed/bug-the-spare-port-kept-a-caller-from-tcp.md). The lanes' own source ports, which are replaced when they get no answer: echoes to one blocked peer would take them from healthy peers. A port for each echo, which fills routers' tables |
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

The first command then ran nine more times on a calm host, whose cores waited under 0.3 s in each run. No call failed.

| Build | Quiet P50, us | `tcp-dscp` | Ratio | CPU a step, us | `tcp-dscp` |
|---|---|---|---|---|---|
| With the knock and the spare port | 829, 825, 782 | 606, 543, 545 | **1.37, 1.52, 1.43** | 2,920, 2,854, 2,825 | 1,507, 1,415, 1,423 |
| The same carrier, half an hour later | 713, 711, 780 | 534, 580, 618 | **1.34, 1.23, 1.26** | 2,689, 2,545, 2,845 | 1,336, 1,448, 1,505 |
| In turn with that, and with a nested epoll added only once | 688, 815, 733 | 505, 607, 536 | 1.36, 1.34, 1.37 | 2,668, 2,932, 2,759 | 1,363, 1,476, 1,408 |

**The aim for a quiet step, 1.3 times TCP's, is missed narrowly.** The median of the first six runs is 1.35, and two of them meet it. In the flood, goodput was 0.74 to 0.79 of TCP's.
By UDP the same step took 440 to 510 us and 1,570 to 1,780 us of CPU, which is about what the lab's TCP takes. So the lanes have no lead to spend on the kernel's TCP, and on the extra system calls: each read asks an epoll and the UDP socket too.

One cure was tried. The background thread adds a partition's epoll to its own whenever a lease ends, and the kernel takes one lock for the whole host to do so. In a loop, an add and a delete took 2.6 us, or 6.5 us on four cores at once, against 0.5 us for two changes of the mask.
That gained nothing in a step, as the last row shows, so it was taken back. The whole excess of CPU time has not been traced.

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
| Half a second is soon enough for the next SYN | An outage of 0.7 to 0.85 s ended 13 of the review's 333 quiet streams, and none by UDP | A SYN every 100 ms in the first second after a break. On this, none of the review's 153 streams ended in six outages of about 0.8 s |
| A handshake's first 29 bytes can do another program no harm | One [read a length of gigabytes in them](../bugs/fixed/bug-the-fallback-fails-a-push-after-a-backend-moves.md), and stalled the server's process | The knock |
| Only a caller need give a connection up | It sends nothing by the one for pages, so it did not notice a silent drop for 35 s, and each pull took 70 ms meanwhile | The server gives a further slot's connection up as soon as a caller would, and uses the first's. The caller's keepalive finds out within 7 s, and its rest begins at 250 ms, where it was 30 s |
| The audit's requests of 551 ms came from a rest that swallowed a doubt | With that mended, the same seed still had seven of 513 to 570 ms. Only the way *to* the server was blocked, and a slow handler's answer restarted the count of silence. With twenty such answers due, a call waited 1.56 s | A bundle or handshake that is ignored for 100 ms raises a doubt, whatever else arrives. That call now waits 0.29 s |

## What was asked for, and what shows it

Tests are in `crates/lanebreak/tests`. The audit ran on four shared cores, so its loads were scaled down and Fast was not judged.

| Demand | Evidence, or the miss |
|---|---|
| Certificates in the forms that tools write, followed as they are renewed. Bad files are refused by name, and expel nobody | `certificates/files.rs`, with files from `openssl`. **Neither cert-manager nor SPIRE was run** |
| A worker cannot pose as its trainer. Policies and callers name identities, and a call by name checks it | `certificates/identities.rs` |
| A wrong CA, a wrong name, an expired certificate and none each end *not executed*, with the reason | The same file |
| A key never passes for an identity, failed TLS never falls back to a key, and a fleet moves with no failed call | `certificates/moving.rs` |
| Expiry and revocation act within seconds, and renewal loses no call | `certificates/lifetimes.rs`, and [the audit's three scenes](certificates.md#what-checked-it) |
| A warm call costs what it does with a key | [The ranges overlap](certificates.md#what-it-costs), but are too wide to rule out a fifth more |
| A restart under 19,200 callers | All are served after 2.1 to 2.7 s on eight cores. **Two cores cannot do it** |
| Strangers cost a bounded amount | `certificates/strangers.rs` and `tcp/strangers.rs` |
| A server listens only with a certificate or `tcp=True`, a setting forbids the fallback, and the error says what to set | `tcp/falling_back.rs` |
| Every answer arrives behind a firewall, the first in under a second. The log and `doctor` say so | Two namespaces, with all UDP and then only port P+1 blocked: 8 calls of 8. The first took 0.32 s, and the first long one 0.09 s, or 0.35 s |
| A return to UDP, with no call run twice, and a gauge | `tcp/falling_back.rs` |
| No storm of connections at a dead or overloaded peer | `tcp/strangers.rs`, with one caller. **Not measured with a fleet** |
| The audit, while UDP is blocked and unblocked at random | `tls_firewall` at seeds 1 and 2, `firewall` at seed 2 and `no_udp` at seed 1: 242,863 calls and 755 streams through 99 blocks of UDP, 16 kills, 25 cuts, 15 pauses and 8 drains. Every rule held, Moves included. That build had the nested epoll's change |
| The parsers are fuzzed | `tcp`: 16.1 million inputs in 7 minutes. `certificates`: 4.5 million more in 5. Neither found anything. Both ran with debug assertions and no sanitizer |
| A quiet step at 1.3 times TCP's | **Missed: 1.23 to 1.52**, as above |
| Shards at 0.7 of TLS's rate | Met, as above. Not measured again with the knock |
| A review against the documents of TLS and rustls, and attacks | Two independent reviews attacked real processes, one [each half](certificates.md#what-an-independent-review-found). A later reading of the handshake, the verifier and the CRLs against rustls's documentation found no fault. The one departure is on purpose: a server's name is checked for each call, and not in the verifier. **Nobody has read it against RFC 8446 itself, or reviewed the knock and the spare port** |
