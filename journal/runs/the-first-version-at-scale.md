# The first version at scale

The target is 2,400 hosts in 60 racks, with room for 10,000: 108 million calls a second beside bulk, behind
oversubscribed uplinks. Each part below says whether its figures were simulated or run, on what, and at which commit.
[The journal](scale-before-the-release.md) has older ones.

Both lanes have been rebuilt since. [Scale](../../docs/scale.md) says what holds now.

## In the simulator

**Every figure in this part is simulated**: the real protocol and port model in virtual time, with two lane
threads of each kind, and 1 µs for each packet or batch that a lane sends or receives. A seed always gives the same figures.
A range is of `--seed` 1 to 3, and rows that had seed 1 alone say so. [simulator.md](../../lab/sim/README.md) says what is left out; above all, these hosts are never late. Each command follows `lanebreak sim --hosts tuned`.
The figures are of the release's code (0cdf825). Those that need an edited topology, the cold and `classic` barriers, and the 545 harsher loads are of bc48525, which differs only in whom an overload refuses.

| Aim | Result | |
|---|---|---|
| `fleet`: no errors, in 10 minutes and 20 GB | none in 2.2 million calls; 5 minutes of CPU, 4.6 GB | met |
| `fleet`: step P99 under 3x unloaded, and 5x at the incasts' receivers | 2.4x to 2.9x by fan-out; 2.1x at most there | met |
| `fleet`: the same for short calls | 10.4x to 10.7x, and 9.6x to 10.1x there. It is 9x with no load | **missed** |
| P99 and work within 20% across sizes, and no errors (seed 1) | no errors; calls and steps of 8 within 18%, work within 14%; steps of 36 are 26% apart, and of 300 47% | **missed** for wide steps |
| 4x the uplink: 90% full, 0.1% dropped, short P99 under 10x | 99%, none, 1.2x | met |
| Eight endpoints behind a port: the same, and half a share each | 99%, none, 1.3x, 98% of a share or more | met |
| 2,399 calls at once, within 3x of the least time | 2.6x to 2.7x | met |
| A rack lost: promises kept, others' step P99 up by at most half (seed 1) | promises 1, 2, 3 and 5 kept; up 12% (10 ms) and 4% (3 s) | met |
| No rate or round trip to configure | 77% or more of every link up to 1 Gbit/s; 54% at worst on long fast paths; no errors in 160 runs | **missed** on long fast paths |
| Mixed sizes at 80% load: under 10x up to 4 MB, 40x above | 3.4x to 4.2x, and 14x to 28x | met |
| No stall over 100 ms | 76 ms at worst in the shapes below. Of 545 [harsher ones](../decisions/down-not-up.md#in-all), 105 stall for longer, and 31 break promise 5 | met here, **missed** there |
| The simulator within 10% of the lab, medians within 30% | goodput within 1%, but `starve`'s long message takes over a third longer, and medians are about half the lab's | **missed**, but for goodput |

### The fleet

P99 in µs, and over the unloaded median of the same kind of call or step. No run had an error. Seed 1, unless another is given.

| Command | Short calls | Steps of 8 | Steps of 36 | Steps of 300 | Drops | Incast goodput, Gbit/s |
|---|---|---|---|---|---|---|
| `fleet --warm` | 330, 10.7x | 41, 2.5x | 97, 2.4x | 870, 2.9x | 0 | 91 |
| `fleet --warm --seed 2` | 334, 10.4x | 41, 2.5x | 104, 2.6x | 770, 2.6x | 0 | 92 |
| `fleet --warm --seed 3` | 325, 10.5x | 40, 2.4x | 99, 2.5x | 712, 2.4x | 0 | 92 |
| `fleet` (cold) | 619, 9.2x | 560, 17x | 698, 8.7x | 1,732, 3.0x | 0 | 91 |
| `fleet --warm --transport classic` | 332, 10.7x | 40, 2.4x | 98, 2.5x | 889, 3.0x | 6,837 | 84 |
| `fleet-600 --warm` | 281, 9.4x | 44, 2.7x | 113, 2.8x | 785, 3.1x | 0 | 92 |
| `fleet-10k --warm` | 330, 10.3x | 37, 2.3x | 90, 2.2x | 592, 1.9x | 0 | 92 |
| `fleet-400g --warm` | 332, 10.7x | 37, 2.3x | 96, 2.4x | 858, 2.9x | 0 | 365 |

`fleet-10k` is 9 million calls, and took 23 minutes of CPU and 22 GB. The simulator spends 126 events on a call with 600 hosts,
111 with 2,400 or 10,000, and 97 with 2,400 at 400 Gbit/s. The same ten incasts are a larger part of the smaller run, and so are the steps of the hottest host.

**The tail is the hosts' own work, not the network.** It is the same at four times the link rate. The hottest host's two express
threads are 90% busy, and 180% in the burst. So a host answers others first, reads its socket between its own calls, and
[lets a narrow step pass a wide one](../decisions/answers-first.md#narrow-steps-first). `classic` shares that express lane, so it differs only in its drops,
its goodput and its worst call: 5.0 ms against 1.5. Cold, nearly every call also costs a hello, which doubles the hosts' work.
The incasts' receivers make only 29, 147 and 5 steps of the three sizes, so their figure is rough.

**Single calls cannot meet 3x on this trace.** A sixth of them belong to steps of 300, which two threads need 300 µs to send
and collect, and three times the median call is 93 µs. Even the *unloaded* P99 is 277 µs, and the report's verdict on *Fast* is a
miss for the same reason. Against the calls of like steps, those in steps of 8, 36 and 300 are at 2.3x, 2.5x and 3.1x.

**A rack lost.** In `rack-loss --warm` and `rack-loss-long --warm` the dead rack's callers are gone, and calls to it end
"unknown" or "not executed". The rise is in steps that avoid the rack, during the outage over outside it. The short outage also holds the trace's burst.

### Congestion that a receiver cannot see

| Command | Bottleneck filled | Dropped | Short P99 | Least share |
|---|---|---|---|---|
| `uplink`, also with `--no-ecn` | 99% | none | 1.2x | 96% |
| `uplink --no-ecn --no-link-rate` | 99% | none | 1.2x | 67 to 96% |
| `neighbours` | 99% | none | 1.3x | 98 to 99% |
| `neighbours --no-ecn` | 99% | 0.02 to 0.03% | 1.4x | 97 to 99% |
| `neighbours --no-ecn --no-link-rate` | 99% | 0.02% | 1.4x | 73 to 86% |
| `neighbours --no-ecn --no-priorities` | 99% | 0.01% | **42x to 43x** | 75 to 78% |
| `neighbours`, seed 1, its `topology.json` edited to 100 Gbit/s | 99% | none | 1.1x | 97% |
| the same with `--no-ecn` | 97% | **2.8%** | **39x** | **38%** |

Misses are in bold. A share is the messages that an endpoint has when the first has all of its own, over the mean. A 1 MB port holds only
80 µs at 100 Gbit/s, less than the delay that a receiver tolerates, so a shared port that fast needs ECN. Without
priorities, short calls wait in the shared queue.

### Rates and round trips

`cargo run --release -p lanebreak-sim --example links incast` sends 32 hosts' messages to one, with the same settings on
every link. A cell is the part of the link that was filled, the start included, and the part of the packets dropped, if any. Each is the worst
of four runs: with and without the link's rate, and with and without ECN marks. No call failed.

| Gbit/s | Round trip 5 µs | 50 µs | 500 µs | 5 ms |
|---|---|---|---|---|
| 0.1 | 100% | 100% | 100% | 99% |
| 1 | 100% | 100% | 99% | 94%, 0.1% dropped |
| 10 | 100% | 99% | 94%, 0.1% dropped | 71%, 3.0% dropped |
| 100 | 100% | 95%, 0.1% dropped | 69%, 2.4% dropped | 57%, 3.7% dropped |
| 400 | 97% | 82%, 0.3% dropped | 66%, 2.0% dropped | 59%, 2.5% dropped |

Links fill while a round trip holds no more than about a port's buffer. Beyond that a cut takes many round trips to win
back. With `links uplink`, four pairs offering four times their uplink, links are 54 to 100% full and drop up to
6.1%, and no call failed in the 80 runs. Long fast paths also need
[large sockets](../../docs/deploying.md); those simulated hold 4 MiB.

### Other shapes of traffic

| Command | Errors | Longest stall | Drops | Short P99 | Bulk |
|---|---|---|---|---|---|
| `scatter`: one sender, 50 receivers | none | 56 ms | 0 | 4.7x to 5.0x | 9.2 Gbit/s |
| `scatter --no-link-rate` | none | 56 to 57 ms | 0 | **58x to 60x** | 9.3 Gbit/s |
| `shuffle`: 32 hosts, all to all | none | 56 ms | 0 | 6.7x to 7.5x | 8.2 to 8.3 Gbit/s a host |
| `shuffle --no-link-rate` | none | 57 ms | 0 | **17x to 51x** | 6.2 to 6.4 Gbit/s a host |
| `backlog`: 5,000 messages at once | none | 62 to 65 ms | 0 | 1.7x to 2.1x | 9.3 Gbit/s |
| `saturate`: short calls alone fill the link | none | 56 to 58 ms | 0 | **25 to 38 ms**, in the queue | moves |
| `overload`, seed 1 | 20 of 50, refused by 120 ms | 56 ms | 0 | 1.2x | 9.3 Gbit/s |
| `overload-pull`, seed 1 | 20 of 50, ended by 120 ms | 56 ms | 0 | 2.1x | 9.3 Gbit/s |

A sender that does not know its link's rate cannot pace, so its own short calls wait behind its bulk in the NIC.
In `shuffle` that has got worse: at ea77a6f it was 14x to 19x, with 5.5 to 5.8 Gbit/s.

**A barrier.** In `barrier --warm`, 2,399 calls of 2 KB reach one host at once. Its two threads need 2.4 ms to read and
answer them. All are done in 6.3 to 6.5 ms, with 3,929 packets dropped. With seed 1, `classic` takes 9.7 ms. Cold, it takes 5.7 ms and drops nothing,
but the library paces new sessions and the simulator does not: two real threads would need 30 ms.

**Mixed sizes.** In `mixed` with seeds 1 to 3, the worst doubling of size up to 4 MB has a P99 of 4.2x, 3.8x and 3.4x its unloaded time, and above that
26x, 14x and 28x. Nothing is dropped. With `lane_threads` at 1, as the library runs by default, seed 1 gives 3.7x and 30x.

**A long message among short ones has got slower.** In `starve --warm --stand-ins` with seeds 1 to 20 no call fails, but the 64 MB request takes **1,355 to 1,718 ms**, and the longest stall is 56 to 76 ms.
At 4f0d638 it took 743 to 1,158, because a starved message [rose above the others](../decisions/down-not-up.md). Now the shortest go first until it is short of time, as rule A1 says.

### The simulator against the lab

Each is `lanebreak lab` or `lanebreak sim` with `--warm` and seed 1; the lab's are three runs on an idle VM of 32 cores. The last column is the same trace simulated with one lane thread and the lab's costs:
`packet_cost_ns` 2,100 and `delay_ns` 3,100. They were taken at an earlier commit and on a slower day, as a quarter of a direct round trip and of what a second rack adds.

| | Lab | Simulated | At the lab's costs |
|---|---|---|---|
| `incast`: goodput, and a wave's time | 9.27 to 9.28 Gbit/s, 713 to 716 ms | 9.30, 713 | 9.29, 713 |
| `incast`: median short call in a flood | 24 to 27 µs | **13.6** | 34.1 |
| `overload`: goodput, and shards finished | 9.28 to 9.31 Gbit/s, 30 | 9.33, 30 | 9.33, 30 |
| `overload`: median short call | 24 to 26 µs | **13.5** | 34.0 |
| `starve`: the long message | 1,226 to 1,228 ms | **1,678** | **1,474** |
| `starve`: median message of 128 KB | 53, 62 and 59 ms | **25** | **32** |

So the lab's short medians lie between the two, and differ by the costs: the defaults stand for a faster host, and for switches that are not
processes. `starve` offers all that the link can carry, so its median is a backlog, which keeps every moment that the link was idle.
Where the lab loses that time was not found. Its three runs had no errors, and stalled for 57 ms at most. On a slower day, at 4f0d638, that median was 95 to 419 ms and the stalls 72 to 161.

## On separate machines

**Every figure in this part was run on 51 separate VMs** of 4 cores, one host on each, **at commit 4f0d638, an earlier library than the release's**.
They were not repeated, and [the granting and refusing of long messages](../decisions/down-not-up.md) have changed since. They used plain UDP at MTU 1500, with no switch process,
no priority queues and no stated link rate, and with threads that sleep. Their network is a tunnel that uses the VMs' own
cores, with round trips of about 2 ms. Its speed varies from minute to minute, and processors by up to a factor of two between machines. Most reports warned that 1% of calls were
issued over 1 ms late. Each command follows `lanebreak host`, with `--warm`, and was judged by `lanebreak merge`:
[deploying.md](../../docs/lab.md#on-your-own-machines) has the steps. Every finished run of that commit is below.

| Aim | Result | |
|---|---|---|
| 50-to-1 incast: short P99 under 10x, and lower than TCP's | 4.5x to 5.2x, and TCP 218x or more | met |
| The same: goodput at least 80% of TCP's | push 166 and 112%; pull 129 and 116% | met |
| The same: no errors | **one** of 1,600 shards was not executed | met in three runs of four |
| Partitions, pauses, kills, a stepped clock | promises 1, 2, 3 and 5 kept | met |
| Calls a second grow with the machines, to 51 | in proportion, with no errors, but **one run in three stalled for 561 ms** | partly |

### Incast

P99 is that of the worst size. TCP ran between Lanebreak's seeds 1 and 2. With no bulk at all the P99 was 5 to 11 ms.

| Command | Errors | Flood P99 | over the lone median | Goodput, Gbit/s |
|---|---|---|---|---|
| `machines-incast` | none, **one** | 10, 12 ms | 4.5x, 5.2x | 1.66, 1.12 |
| `machines-incast --transport tcp` | none | 513 ms | 269x | 1.00 |
| `machines-incast-pull` | none, none | 14, 12 ms | 5.2x, 5.1x | 1.52, 1.37 |
| `machines-incast-pull --transport tcp` | none | 446 ms | 218x | 1.18 |

A wave needs 0.84 Gbit/s to finish in a call's time. In the run with the error, two waves got 0.85 and 0.83, and the call was refused only at 1.89 s. TCP has no deadline to miss.

### Faults

One run of `machines-endure`, with these inflicted in turn: a partition of 15 machines from 36 for 5 s, and of one for 1 s; one-way
cuts out of three machines and into one; one paused for 1 s, and one for 6 s; the power cut to one, to one behind a partition, and to three together;
a clock stepped an hour forward and two back, and its host restarted meanwhile; and a rolling restart of all 51. The power cuts were emulated: they killed the hosts without closing
anything, and spared their records. Replacing a machine by a new one was last tried at ea77a6f, and broke no promise.

| Calls | ok | not executed | unknown | caller down | Longest stall |
|---|---|---|---|---|---|
| 2,242,647 | 2,195,297 | 17,901 | 6,413 | 23,036 | 271 ms |

Every call that failed did so during an outage at one of its ends, or within a second of it. The hosts noted 57 kills
and 2 pauses, which is what was done to them.

### Steps

`machines-steps-N --scale S`, with no errors in any run. The load is offered, not found: each machine issues as many calls
as it serves, at the same rate whatever their number. Scale 12 is near what these machines can do.

| Machines | Scale | Calls/s | Step P50, ms | P99, ms | Longest stall, ms |
|---|---|---|---|---|---|
| 8 | 12 | 174 k | 5.6 | 144 | 198 |
| 16 | 12 | 347 k | 11 | 34 | 24 |
| 32 | 12 | 686 k | 32 | 117 | 126 |
| 51 | 4 | 366 k | 15 | 179 | 62 |
| 51, seeds 1 to 3 | 12 | 1,100 k | 43, 30, 32 | 383, 77, 93 | **561**, 56, 140 |

The stall of 561 ms **breaks promise 5**, in the only run whose sockets overflowed. Earlier code stalled for up to 973 ms here, for [two reasons that are mended](../decisions/a-window-that-would-not-open.md).
In the trials that were traced, what was left was a request lost more than once, at a machine whose network held packets for 100 to 200 ms.

## With real processes on one machine

**These were run on one VM of 32 cores**, on loopback, with nothing else running, on the release's code.

| Aim | Result | |
|---|---|---|
| 2,400 hosts and 60 switches, with incasts and kills | promises 1, 2, 3 and 5 kept in three runs of three | met |
| 45 k calls/s issued and 45 k served among 2,400 peers, from Tokio: at most a core | 1.7 to 2.2 | **missed** |
| The same: within 20% of the cost with 12 peers | 37 to 68% more | **missed** |
| Ten times that load: no errors, P99 under 1 ms, at most 8 cores | see below | **missed** |
| An idle peer in 2 KB | 1,591 bytes | met |
| 2,400 peers greet a restarted server: served within 500 ms | 70 to 74 ms | met |
| The same: calls in session under 10x | P99 9.4x, 18x and 21x | **missed** in two runs of three |

`lanebreak lab fleet-light`, run with seeds 1 to 3, starts 2,460 processes, and makes 72,000 to 75,000 calls, nearly each on a new session. Nothing was dropped, the longest
stall was 57 ms, and the only failures were near the 43 kills. Two reports warned that 1% of a switch's batches were 1.3 and 3.1 ms late. It needs an idle machine: switches that wait for a core make the links too slow for a wave.

`lanebreak bench --only peers` has the other timings. Cores are all of the host's processor time, with no settings, and include loopback's delivery to the peers.
[The journal](../decisions/a-rush-of-hellos.md) says where the cost of more peers goes.
`cargo test -p lanebreak --test idle_peers -- --nocapture` counts the bytes that one more peer adds, with a session each
way. For two seconds after a call it is 4.3 KB.
