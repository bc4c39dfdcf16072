# Which thread runs on which core

**The problem.** `steps` has 80 hosts and two switches, with some 90 threads that a short call may wait for, on 32
cores. A step waits for the slowest of 36 calls, so one badly placed thread sets the result. The lab must also run
traces that nobody has seen, so the placement has to come from the trace and not from a table.

**The design** (`lab/runner/src/placement`). Add up the calls and bulk bytes through each thread. Heavy bulk threads
get a core each. Threads on the path of short calls poll on the express cores, and yield if they share. All else
sleeps in a pool. It is fixed for the run, so lone, quiet and flood are alike.

Figures are in microseconds, from single runs of the first round of `steps`, warm, on 28 cores (the other four were
in use). The same settings gave lone medians from 207 to 316 on different runs, so only large differences count.

| Who shares with whom | lone P50 | quiet P99 | flood P99 |
|---|---|---|---|
| **Least sum of calls times threads on a core** | 242 | 810 | 784 |
| Equal calls on each core | 231 | 731 | 854 |
| Equal numbers of threads on each core | 340 | 2,084 | 1,272 |
| The busiest ten poll, and the rest sleep | 459 | 4,471 | 3,313 |

The first two cannot be told apart. The first is kept because it does not crowd without limit.

| Express threads in each switch | lone P50 | quiet P99 | flood P99 |
|---|---|---|---|
| 1 | 306 | 1,341 | 751 |
| 2 | 242 | 810 | 784 |
| 3 | 228, 210 | 623, 750 | 742, 559 |

The switch is only the instrument, so it gets a thread for each 10,000 calls a second, up to four.

Two threads in each of host 0's lanes gave flood P99s of 426 to 736, but goodput of 7.5 to 8.2 Gbit/s where one gave
8.0 to 8.6. The default stays one; `--lane-threads` tries more.

**Other programs were the tail.** The first whole run had a P99.9 of 6 to 10 ms, in the lone phase too. Nearly all
the slow calls went to the six hosts on one core, once a second. Something else on the machine was waking there, and
with 27 of 32 cores spinning it was never moved to an idle one. As we read the scheduler, it looks for an idle core
only near the last one, and not at all on a machine that full. So the pool is now a quarter of the cores, spread among
the others, though that leaves fewer for the servers.

Wrong guess: that a background job under `SCHED_IDLE` is harmless. With autogroups each terminal session has an equal
share, and the lab's is spread over all its cores; such a job took steps from 0.2 ms to over 100, with timeouts.
Spreading the pool then made it worse (P99 2,185), by putting pollers on the cores that such jobs had been confined
to. Now the lab watches the cores for 200 ms first, puts the busy ones in the pool, and says that the machine was not idle.

| Whole runs of `lanebreak lab steps`, 32 cores | lone P50 | quiet P99 | flood P99 | flood P99.9 |
|---|---|---|---|---|
| First: a pool of 5 neighbours, 2 switch threads | 222 | 766 | 713 | 5,918 |
| A spread pool of 8, background jobs on polling cores | 303 | 2,110 | 2,185 | 4,760 |
| The same, with their cores in the pool | 225 | 573 | 566 | 954 |

**What is left** is not placement. In a lone step the first handler starts 50 us after the step does and the last
at about 200: one thread sends and receives all 36 calls, and at 1,250 steps a second they queue for it.

**Small machines.** Under 8 cores nothing polls. On two cores `incast` at 5% of its load used 70% of both, and failed
when a compiler shared them, so the scale there is now 2.5%.

**Starting a host** took 30 ms of CPU, all of it aws-lc gathering entropy for its first random bytes. That was added
to every restart, and 320 hosts starting on two cores starved a test running beside them until its calls ended late.
Keys now come straight from the kernel, and a restarted host makes its first call within 2 ms.

## Other shapes of the same job

`scripts/vary-steps` writes `steps` with more callers, more racks and wider steps. The seats had been tuned on one shape, and did badly on those:

- **Calls were the wrong weight.** A step's calls to one server arrive together, and its issuer makes all 36 in one go. With four callers, four issuers had a core each while 72 servers shared four. Threads are now weighed by *visits*.
- **Racks got equal shares.** With eight, the caller's switch had one express thread, and seven switches with an eighth of the bulk each had a core apiece for it. Threads now go where the work is, and light switches take turns.
- **Sleeping began too early.** At 320 hosts, servers that slept gave a median step of 290 us and a P99 of 2.7 to 6 ms. Thirty to a core, yielding, gave 460 and 860 us. They now sleep only beyond 32 a core.

Flood P99 in microseconds on the EPYC, cf2cb82 against 81d17e5 in turn. In the first run of the one and the last of the other, the VM waited for its host's cores 3% and 1.4% of the time.

| `lanebreak lab DIR/...` | Before | After |
|---|---|---|
| `one-caller` | 1539, 599, 615 | 769, 681, 553 |
| `wide` | 2406, 1430, 1459 | 1380, 1986, 1632 |
| `four-callers` | 6186, 1332, 819 | 894, 902, 765 |
| `sixteen-callers` | 31,300, 1465, 1143 | 1203, 1329, 1308 |
| `four-racks` | 5956, 1146, 1314 | 751, 1926, 4409 |
| `eight-racks` | 627,700, 27,300, 38,900 | 2745, 2251, 23,200 |

Only the last row is a clear gain there. On the Xeon, in single runs, four callers went from 988 to 676, and four racks from 1244 to 477. This is the instrument getting better, not the transport.

**Visits were unfair to two peers.** gRPC and QUIC do as much for each call of a step as for a lone one, so their hottest servers had been put among eight others. gRPC then lost 11 to 50% of its calls. Their threads are weighed by calls again. In three runs each in turn on the EPYC, gRPC's failures went from 463,995, 0 and 1,422 to none. QUIC's flood P99 did not gain: 3.8, 2.5 and 2.3 ms before, and 4.6, 3.1 and 2.3 after.
