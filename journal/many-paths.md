# Many paths

## The problem

Each pair of hosts had one path, since its ports never changed. In `steps-path-cut` on the kernel rack, with one of eight paths cut
and the source port fixed, 751 calls failed, the median step took 747 ms, and shards moved at 2.8 Gbit/s.

## What was chosen

The end that drives recovery picks one of eight pairs of source ports, and the other end mirrors it (protocol.md, section P). The three
bits went into spare bits of each header, so path 0's packets are byte for byte what they were.

- **A drawn path is on trial until it brings an answer that was needed.** PRR keeps whatever it draws. Our timeouts are 2 ms or less and often
  spurious, so that would walk healthy sessions onto the dead path, and through a firewall onto a closed port every time.
- **Paths are drawn in turn**, not at random. The switch's hash is the randomness, and eight values would repeat too soon.
- **Some retries go back to the settled path**, and nearly all once trials keep failing at live peers. That is what a firewall needs. A dead host
  gets exactly as many packets as before, and a test compares the two.
- **Ports are borrowed.** Binding all 16 at the start breaks endpoints that are two ports apart. Binding them plainly when first needed is
  worse: a timeout is most likely while the neighbour at P+2 is down, so its port would be taken just before it restarts. A borrowed port has
  `SO_REUSEADDR`; an endpoint that finds its port in use tries again with that, and then clears it. The borrower is connected to the discard
  port, so that it matches no datagram. My first version connected it to itself, and it swallowed the calls from P, by path 1, to P+2.
  The price is that an endpoint can now bind over any other program's socket that has set `SO_REUSEADDR`.

Neither spraying nor IPv6 flow labels were built. Spraying breaks GSO and loss by overtaking, and many switches ignore labels.

## PLB needed delay

`uplink-path-cut` in the simulator, seed 1, Gbit/s of each wave. The fault begins in the third. Seven paths carry 14, headers included.

| A round is congested if | Waves | Moves |
|---|---|---|
| (one path) | 6.5, 10.8, 3.3, 2.4, 6.1, and 43 errors | 0 |
| never: timeouts alone | 6.6, 11.6, 10.7, 11.9, 11.1 | 73 |
| half is marked, as in the paper | the same: it never fired | 73 |
| anything is marked, for 4 rounds | 7.1, 12.2, 11.9, 11.1, 11.6 | 453 |
| or has queued for 600 us, the wait doubling without end | 10.3, 7.5, 11.7, 11.7, 11.7 | 884 |
| the same, doubling twice | 10.0, 14.3, 12.8, 12.4, 12.0 | 2,443 |
| the same, never doubling | 10.7, 13.3, 12.7, 12.2, 12.3 | 7,577 |

The pacer keeps queues below the marking threshold, so marks are too rare to last. On seeds 2 to 5 of both uplink scenarios, the worst of
24 waves after the fault was 10.05, 10.79 and 10.47 for a threshold of 150, 300 and 600 us, and 300 was kept. That is within the noise.
At first a lossy round counted four, whatever the wait had grown to. A flow that had drawn before then stayed on a lossy path, with a window
too small to see losses often.

## Results

One run each, plain hosts. "After" begins when every pair has made 10 calls since the cut, or 50 since the loss began: 44 and 137 ms.

| | Errors | Step P99 before, after, us | Slowest step between | Waves before; after, Gbit/s |
|---|---|---|---|---|
| `steps-path-cut`, simulator | 0 | 2,414, 2,560 | | after: 8.4, 8.5, 8.5 |
| `steps-path-loss`, simulator | 0 | 2,414, 2,605 | | after: 8.3, 8.4, 8.5 |
| `steps-path-cut`, kernel rack | 0 | 2,312, 2,101 | 5.3 ms | 8.7, 8.8; 8.6, 8.8, 8.7 |
| the same on one path | 751 | 2,013, 669,000 | 1.9 s | 8.7, 8.8; 2.8, 2.8, 5.9 |
| `steps-path-loss`, kernel rack | 0 | 2,250, 1,822 | 3.3 ms | 8.4, 8.8; 8.7, 8.8, 8.9 |
| `steps-path-cut`, process rack | 0 | 1,790, 1,727 | 27 ms | 7.7, 7.4; 7.0, 7.1, 6.8 |
| `steps-path-loss`, process rack | 0 | 1,844, 1,843 | 7.6 ms | 7.5, 6.6; 6.3, 6.1, 6.2 |
| the same on one path | 12 | 1,957, 10,047 | 73 ms | 5.8, 4.1; 3.2, 3.0, 3.3 |
| `uplink-path-cut`, kernel rack | 0 | | | 10.0, 8.7; 8.3, 6.8, 8.0 |
| the same on one path | 34 | | | 5.7, 4.1; 3.4, 3.1, 4.8 |
| `uplink-path-loss`, kernel rack | 0 | | | 9.1, 8.9; 8.0, 7.4, 7.8 |

No fault-free row of the simulator's table of scenarios changed. On real racks the step's P99 before the fault was 1,790 to 2,312 us with paths and
1,957 to 2,013 without, which single runs cannot tell apart.

## What is missed

- **Three quarters of a full uplink's sound paths**, which is 10.5 Gbit/s. The kernel rack gives 49 to 59% of 14, and only 54 to 63% of 16 before the fault.
  The simulator gives 79 to 92% in nearly every wave, but seed 1 has one of 10.17, and with the earlier threshold one of 7.40.
  A trace of that showed the receiver's estimate at 1.8 Gbit/s throughout: it has one pace and one cap, takes its best message's path for the
  bottleneck, and so never fills a second path. The cure is a pace for each path. The test is kept, and ignored until then.
- **A message that waits its turn** tries one path with each fairness grant, 48 ms apart. Its first stall behind a cut was 385 ms at worst
  (`steps-path-cut` at a twentieth of its size), where the aim is 100 and the limit 500.
- **A suspect that returns while its path is cut** can take over a second to be served, since it is probed every 400 ms, by one path at a time.
  Swarm seeds 30000003408, 30000020011, 30000020446 and 30000020489 fail for that, of 21,000, and no other does. Only eight probes
  a second to every dead host would make it certain.
