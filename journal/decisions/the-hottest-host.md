# The hottest host

**The problem.** The design's hottest host issues 450,000 calls a second and serves as many, among 2,400 peers. It should do so from Tokio with no settings, with no errors, a P99 under 1 ms
and at most 8 cores. Only the simulator had tried. `lanebreak bench --only hot-host` now does, on one VM of 32 cores: 16 for the host, and 16 for its peers.

**All three are missed.** It takes 14 to 17 cores, and calls queue for tens or hundreds of milliseconds. Runs of about a second had no errors, but in the one run of four seconds 235 calls of 5 million failed.
The host keeps up to about 300,000 each way.

## The figures

    lanebreak bench --only hot-host --milliseconds 1200

One endpoint on 16 cores issues steps of 36 calls of 100 B to 2 KB to 2,400 peers, chosen by Zipf's law, and serves as many calls from them. It runs on Tokio with no settings, and every
answer is checked. Times are from when a step or call was due. Each range is of three runs on a 32-core VM; one of the Xeon's lasted four seconds.

| Calls a second, each way | Processor | Step P99, ms | Served P99, ms | Cores | Errors |
|---|---|---|---|---|---|
| 150,000 | Xeon | 1.5 to 1.6 | 0.4 | 5.2 to 5.6 | none |
| | Zen 3 | 20 to 39 | 4 to 5 | 5.2 to 5.7 | none |
| 300,000 | Xeon | 1.2 to 5.2 | 1.2 to 8.7 | 9.0 to 9.9 | none |
| | Zen 3 | 10 to 24 | 18 to 93 | 10.6 | none |
| 450,000 | Xeon | 22 to 225 | 55 to 849 | 13.5 to 16.6 | **235** in the long run |
| | Zen 3 | 198 to 646 | 613 to 693 | 16.1 to 17.4 | none |

At 450,000 the peers, which share the machine, are near their limit too.

## The first runs measured the peers

With a socket for each peer, on twelve threads, the busiest thread was 60 to 75% busy at 300,000 and could not do 450,000. The peers of a thread now share a socket, and are dealt out by their
load: the most popular of 2,400 gets 12% of the calls. Each line says how busy the busiest thread was. It is still 66 to 120% at the full load, so **these machines are near their limit at both ends**, and
the figures at that load are of the two together.

With those peers, and the caller from before 1ea545f, 260,000 to 420,000 calls failed in each of three runs of two seconds. Both changed before the next run as long, so the gain cannot be split between them.

## Help that made more work

Counting why the endpoint's own thread read showed a loop. A request that this thread reads must become a task. The task's answer found requests waiting, and so called the thread again, which read the
socket as it always did when called. Each such answer also spun for the lock, and left in a turn of its own: spinning was a fifth of the workers' time.

Six runs of each at the full load, in turn, on a Zen 3. Cores are processor time over the time for which load was offered, so a backlog takes them above 16.

| | Requests that became tasks, thousands | Cores |
|---|---|---|
| Before | 513 to 560 | 22.5 to 24.3 |
| Only a turn that has itself accepted requests calls the thread, and the thread helps without reading | 159 to 192 | 16.6 to 17.4 |
| And an answer does not spin | 101 to 148 | 15.3 to 16.4 |
| And the thread leaves a due timer to a reader that is at work (with the first switch of the next table) | 72 to 119 | 15.3 to 16.4 |

## What did not help

These were switches in one build, and were not kept. The first four are from the same series, and the others are single runs on a Xeon at 300,000.

| Tried | Cores | Against |
|---|---|---|
| A step takes whichever calling partition is not locked | 15.9 to 19.0 | 16.6 to 17.4 |
| No count of waiting requests, and none of bytes sent: two lines that all threads write | 14.5 to 16.9 | 15.3 to 16.4 |
| `malloc` in place of the pool of short messages | 14.7 to 16.2 | 14.5 to 16.9 |
| A waiter never polls | 14.1 to 16.3 | 14.5 to 16.9 |
| A step's sends are never shared | 7.3 | 7.2 |
| The endpoint's own threads read the requests and give handlers their first poll, so that state stays on one core | 9.0 | 7.4 |
| Four reading tasks of each kind, or two, so that fewer workers wake (with the slower peers) | 10.7; 13.2 | 8.8 |

**Wrong guesses:** that shared reference counts and clock reads would matter, and that state moving between workers' caches would. Neither showed. Fewer readers only made a queue.

## Where the time goes

A call takes 12 us at 450,000 in the Xeon's better minutes, and 16 to 18 otherwise. From `perf` at 150,000, as parts of the workers' time:

| | |
|---|---|
| `sendmsg`, of which 11 is delivery to the peer, which a NIC would not cost | 26% |
| Waking workers, and `epoll` | 12% |
| `recvmmsg` | 9% |
| Reading the clock | 4% |
| The library, Tokio and `malloc`. No function has more than 2% | 47% |

The profile is flat, and looks like cache misses: at 45,000, 12 peers take 60 to 75% of the processor time that 2,400 do. What binds first is the serving side. Each of its eight partitions has one
reader, who also sends the answers, and 56,000 calls a second at 12 to 18 us is all of a core. Sixteen partitions should shorten that queue, but would save no cores.

Opening more calling partitions has a price that shows at far lower loads. Each has its own session with each peer, so an unpopular peer's sessions go unused for long enough to be doubted. At 150,000 there were 4,300 hellos
in 8,400 steps, and a step that needs one takes a second round trip.

## One call at a time

At 1,000 calls a second on the Xeon, a call takes 0.88 to 0.99 of the time of a bare echo that sleeps, whether it blocks or is awaited. On the Zen 3 it takes 3.0 to 3.8 times as long: 81 to 90 us, against 23 to 28.
A waking on another core takes longer than that, so the kernel there presumably runs both ends of the bare echo on one. Two hosts cannot do that, so the benchmark now also has a row for an echo on separate cores. That has not been run on the Zen 3.
