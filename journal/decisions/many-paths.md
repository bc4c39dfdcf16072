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

### Then the pacer's own target

Once the pacer had a target delay that follows the network, 300 us was a second opinion on the same question. In the simulator these are the worst and the best of the 18 waves after the
fault, on seeds 1 to 3 of both uplink scenarios. On the kernel rack they are of the three in one run of `uplink-path-cut`.

| A round is congested if most is marked, or has queued | The wait doubles | Simulator | Kernel rack |
|---|---|---|---|
| for 300 us, with the old pacer | twice | 11.0 to 12.5 | 10.1 to 10.4 |
| for 300 us | twice | 11.2 to 12.5 | 10.8 to 12.1 |
| for 300 us | never | | 11.8 to 12.3 |
| for 150 us | twice | 11.2 to 12.5 | 10.2 to 12.0 |
| beyond the target | twice | 10.5 to 12.6 | 10.7 to 11.7 |
| **beyond the target** | **never** | 11.4 to 12.7 | 11.2 to 11.9 |
| the same, for 6 rounds in place of 12 | never | | 10.4 to 11.7 |

The doubling was there because congestion at the last hop is on every path. Without it, no fault-free row of the simulator's table changed, so it went, and two constants with it.
Most of the kernel rack's gain is the pacer's, and has a price: 160,000 to 270,000 chunks of 3.5 million were lost there, where the old pacer lost 37,000. `tcp-dscp` gets 10.0 before the cut and 3.8 after it, and fails 16 calls.

## A suspect that returns behind a cut path

About one swarm seed in 10,000 of those with paths fails so. A host is away for long enough to be suspect, and returns while one path is cut. A call that fails fast is owed success
a second later, but the probes of that second all took the cut path, one way or the other. Such a seed reports "may not be not_executed (after 0 ms)".

What is wrong is that a verdict on a *host* is drawn from two or three *paths*. **Two tests conflict here, and no design can pass both.**

- One packet tries one path, and to its sender a dead host looks exactly like a live one behind a cut.
- The host may return at any moment, and after a restart it does not know whom to tell. So to be sure, every second must hold a probe from each port that might be the only one that works.
- `probes_back_off_however_many_calls_fail_and_stop_when_the_calls_have` allows a dead host 26 packets in ten seconds. So most seconds hold two or three, however they are spread.
  With one path in eight cut both ways, a port is lost 23% of the time, and three in a row 1.3%.
- Other peers teach nothing about which port to take, since their addresses go into the hash too.

| Probes | Of seeds 30002000000 to 30002059999, failed | The four that first failed | A lone dead host draws, in 10 s |
|---|---|---|---|
| Every 400 ms, every other one by the path that last worked (kept) | 6 | fail | 25 |
| Every 400 ms, three in four by the other paths in turn | 3 | one fails | 25 |
| In that order every 100 ms, slowing to 400 ms with over 30 suspects | **0** | pass | 100 |

The second differs from the first by chance as much as by design, and behind a firewall it tries the open port only every 1.6 s. The third is the cure, and a dead rack draws no more with it than now. A call that waits
already sends 25 hellos a second. It is the commit "Try probing every path of a suspect within a second", which the next commit takes back: it needs the limit of 26 packets raised, and a fault test's limit is not ours to raise. Both tests stand as they were, and **those seeds still fail**.
They are 30000003408, 30000020011, 30000020446 and 30000020489, among others.

### Traced for the release

Twelve failing seeds were traced: three of those, and the nine among 100,000 from 30010010000. In each the host was killed or isolated for 3 to 8 s, and **the path was cut while it was away**. So the path that last worked
says nothing, and no answer can teach the caller another. The error is true, since the call did not run, but needless, and only calls that ask to fail fast can get it.

The third design above passes all twelve, and all but one of the 250,000 seeds from 30010000000. It was again left out, for the limit of 26 packets. Two other ideas fail on paper.
A server that welcomed by all eight paths would mend only the way back, and would need hellos eight times as long (rule K7). Letting a call wait whenever some path is untried is the end of failing fast.

The one other seed, 30010184620, fails with either design, and has another cause. A neighbour's TCP leaves 1.2 MB in a port of 6 Mbit/s that has no priorities, which takes 1.6 s to drain. The checker
allows one second after the neighbour stops, so it is owed an answer that no packet could bring by then. The checker was left as it is.

## The first results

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

[The present figures](dead-and-slow-hosts.md#every-row-measured-again) are beside those for dead hosts.

## What is missed

- **A suspect that returns while its path is cut**, as above.
- **A message that waits its turn** tries one path with each fairness grant, 48 ms apart. Its first stall behind a cut was 385 ms at worst
  (`steps-path-cut` at a twentieth of its size), where the aim is 100 and the limit 500.
