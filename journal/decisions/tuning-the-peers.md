# Tuning the peers

**The problem.** A comparison is worth nothing if the other side is badly set up. The first one, with the kernel's
defaults, had `tcp-dscp` at a flood P99 of 202 ms, worse than plain `tcp`. That is no result to be proud of: a port
drops what does not fit whatever its priority, bulk kept the port full, and each lost short call waited 200 ms.

All figures are the flood P99 of the slowest kind of short call, and goodput, from single runs of the first round of
`incast`, warm, on TUN ports. Other programs were using two or three of the 32 cores.

| TCP | `tcp` | `tcp-dscp` | Gbit/s | packets dropped |
|---|---|---|---|---|
| CUBIC, the kernel's defaults | 10.1 ms | 202 ms | 8.9, 9.3 | 25,000 |
| BBR | 2.2 ms | 204 ms | 8.5, 8.9 | 200,000 |
| CUBIC, resend after 1 ms | 11.9 ms | 4.1 ms | 9.1, 9.2 | 25,000 |
| CUBIC, ECN | 1.35 ms | 185 us | 8.8, 8.3 | 124, 1,198 |
| **CUBIC, ECN, resend after 1 ms** | 915 us | 174 and 223 us | 8.8, 8.5 | 0 |
| The same with Reno | | 2.7 ms | 8.5 | 0 |
| The same with BBR, which ignores the marks | | 13.5 ms | 8.9 | 219,000 |

ECN is what matters. `tcp` and `grpc` get it too, though most services never turn it on, and it takes Lanebreak's
lead over `tcp` from about 90 times to about 10. DCTCP could not be tried: this kernel lacks it.

| QUIC | flood P99 | quiet P99 | Gbit/s |
|---|---|---|---|
| CUBIC, acks within 25 ms (the default) | 34.5 ms | 238 us | 8.2 |
| BBR | 73.9 ms | 173 us | 7.2 |
| Acks within 1 ms, every 2 packets | 1.6, 1.9 ms | 297, 542 us | 7.7, 8.4 |
| Acks within 1 ms, every 11 packets | 4.2, 2.1 ms | 150, 151 us | 7.9, 7.9 |

(The last two rows are for the kind of call furthest above its lone median.) Bulk now acks every 2 packets, and
short calls every 11.

**A wrong turn.** For four runs QUIC showed a P99 near 200 us, 5 Gbit/s and timeouts. Those were on loopback with one
bulk thread a switch, which quinn's batches of 10 packets overwhelm: the queue had moved from the port into the
switch's socket, which flatters latency and ruins goodput. The report's warning gave it away. QUIC now always gets
the switch threads that TUN ports get.

**Threads for gRPC.** With one polling thread, `steps` collapses: even the lone median was 1.9 s in one run, and 1 ms
in another, with a quiet P99 of 583 ms (a compiler was running beside both). Four threads that share the pool brought the quiet P99 to 8.6 ms and the
flood's to 101 ms in the best run; in another it still collapsed. On the *server* of `incast` the same four threads were
far worse than one (38 and 333 ms in the flood, against 1.2 to 1.5), since they share the pool with bulk. So only a
busy caller gets them. QUIC gained nothing from them.

**Where it stands**, one run of each whole scenario, `lanebreak compare incast --warm`, and likewise `steps`:

| | `incast` flood P99 | Gbit/s | `steps` flood P99 | Gbit/s |
|---|---|---|---|---|
| `lanebreak` | 98 us | 8.96 | 602 us | 8.61 |
| `tcp` | 1,225 us | 8.70 | 1,692 us | 8.47 |
| `tcp-dscp` | 222 us | 8.49 | 1,750 us | 8.56 |
| `grpc` | 1,501 us | 8.57 | errors (one thread) | 7.11 |
| `quic` | 3,972 us | 8.35 | 21.1 ms | 6.84 |

Unloaded, TCP is as quick as Lanebreak (44 us against 46 for the slowest kind of call; a lone step 263 against 247).
A compiler was running during part of `steps`, so that column is the less sure.
