# One monitor of liveness, and failing fast by default

**The problem.** In a fleet of 2,400 hosts some host is always dying. Three things made that expensive.

- A call to a suspect waited unless it asked not to. So one dead host held every caller's step P99 at 1.8 s for as long as it was called.
- Silence was counted for each port and each partition. A host of eight processes had to be found dead eight times.
- Each suspect got a hello every 400 ms from each partition in use. For a rack of 40 that is 800 a second from one partition, and by calculation 15 million from the fleet.

**The ration of probes and the inheritance of a host's silence have since [been changed](what-the-old-tests-found.md#suspects-the-promises-stay), to keep P38 and P39.** The rules and figures below are from before that.

## The rules

These hold on [the new lane](the-new-lane.md). The default of F2 holds on both.

**F1.** (`bundles/caller/monitor.rs`) A port is **watched** from a try that times out until its next authentic packet, whether that is for our caller or our server. Its silence counts while it is being tried, by at most 100 ms for each gap in which the caller did not run.
Its host is silent likewise, until a packet comes from any of its ports. A silent host's other known ports are probed, one in each tick. A port that has itself been silent for 100 ms has its host's silence, if that is longer. It is **suspect** at 2 s.

**F2.** A call ends *not executed* if its peer is suspect before it leaves, unless it asks to wait. One that a service can send elsewhere does so after 100 ms of silence.
**Either needs two tries to that very port, sent in the past 950 ms, that have timed out.** If there are none, the call waits for two, outside R5. An endpoint sends at most 100 probes a second, to the ports that were tried longest ago: to a suspect at most every 100 ms, and to another every 300 ms. It sends up to 100 more to a silent host's other ports. A port is forgotten 30 s after its last call.

**F3.** A REJECT of the key is believed once 8 HELLOs have drawn one, and the call has waited for 250 ms. So is one of the version. A peer that rejects is not silent. A MISDIRECTED only words the error, and ends no silence.

## The default

| Option | Verdict |
|---|---|
| Make `fail_fast()` the default as it is | It also ends a call to a service's member that is draining. A rolling restart would fail calls by key, against P161 |
| **Three settings** | By default a call fails fast for a suspect, and waits for a member that is only restarting. `wait_for_ready()` and `fail_fast()` are the other two, and old programs that use the latter behave as before |
| A service ends the call itself when its member is suspect | It would judge on old evidence. So it sends the call to the suspect, and the lane decides |
| Transfers and the cache fail fast too | A transfer promises to outlast 1.5 s from its own start (P63), and the cache has a timeout of 300 ms and a memory of outages. Both wait, as before |

A caller that starts before its server loses nothing in the first two seconds. After that its calls fail at once, until a probe finds the server. That takes 100 ms, or 400 ms among 40 suspects.

## Bounding the probes

P28 and P40 allow a second from a peer's return to its first call. With failing fast as the default, a stale suspicion would break both.

| Option | Hellos a second, for a dead rack | Verdict |
|---|---|---|
| Each port every 400 ms, as the old lane | 800 for each partition | The storm |
| Each port every 900 ms | 355, calculated | One lost probe breaks P40 |
| Each host every 400 ms, by its ports in turn | 100, calculated | The first process to return on a host can be refused for 3.2 s |
| Only when a call comes | under 190, calculated | Every call to one dead host waits for two timeouts, and the list of suspects never clears by itself |
| **100 a second, and a call renews old evidence** | 218 to 242 | Up to 40 dead ports, calls end at once. Beyond that they end in 6 ms at the median, on the virtual network |

So the bound is no longer a trade against P40: however many peers are dead, no call is refused on evidence that is over 950 ms old. That also covers a caller that wakes from a pause after its suspect has returned.

**What it costs.** With over 40 dead ports, a call to a suspect ends after two timeouts and not at once, which P38 does not say. A peer that has returned can stay in `suspects()` until its turn, 3.2 s for a rack, unless it is called.
And one that has returned and is later than two timeouts, about 6 ms on a near network, loses that one call.

## A dead process is not a dead host

The trial that led to this work let a port inherit the silence of any port of its host that had not been contradicted. A host with one dead process and one idle one then passes for dead, and a pause of the idle one fails calls after 100 ms.
So the monitor asks the neighbours. One answer ends the host's record, and the dead port goes on alone. This has a second gain: one call to a dead host makes all of its known ports suspect after 2 s.

A port that was never called can still be refused after 100 ms, if every known port of its host has been dead for 2 s.

A packet from a host does not clear a port that has its own 2 s of silence, or a dead process beside a live one would never be suspect. If the whole host had been silent, it voids the evidence against all its ports, so each is tried again before it refuses a call.

## Other choices

| Question | Chosen | Rejected |
|---|---|---|
| How a warm call asks | One atomic says that nobody is watched. Otherwise a counting Bloom filter of 8 KB says that this peer is not | A shared record for each peer, which is a cache miss for each packet and memory for each peer |
| Who ticks | The shard that reported the first timeout, until nobody is watched | A fixed shard, which would need waking |
| How other shards learn | Their hellos' timers, at most 40 ms later | Events between shards, as the old lane has |
| When the count begins | At the timeout | When the try left. Another shard may have been answered since |
| Whom to probe | Every watched port | Only suspects and services' members. That needed a rule of its own, after a bug |
| A wrong key | Never a silence. Each call learns of it in 250 ms | Silence for each role, which would make the monitor know roles |

The monitor has one lock, which a thread that is stopped at the wrong instant can hold. The watchdog still ends calls then, but `suspects()` would wait.

## Who reads it

The lane, hedges and services read it. The plan was that every layer would, but none of the others could delete its own rule:

| Layer | Its own rule | Why the monitor cannot replace it |
|---|---|---|
| Transfers | A run of pings that go unanswered for 1.6 s | The monitor says that a peer *lives*, and a request from the peer shows that. A transfer must know that the peer *hears us*. Behind a cut of one direction the peer's requests keep coming for up to 2.6 s, by calculation, and P65 allows 2. `a_peer_that_hears_nothing_is_silent_though_its_own_requests_arrive` guards this |
| Streams | A lease that both ends count from the same exchange | The server makes no tries, so its monitor knows nothing. And the two ends must give up in a known order |
| gRPC's hedges | One task pings a peer for all calls that wait for it | A parked call makes no tries, so the pings must stay. The monitor would replace only their count of five lines, and knows no names |
| The cache | It remembers the error of an outage | It has no count of its own. The service tells it when the server is back, and that reads the monitor |

**A guess that was replaced.** A transfer once ignored any ping that the watchdog had ended, since nobody knew when that had left. That could put off noticing a death for as long as the lane was late.
A call's slot now gets that time as the call leaves, for one store, and such a ping counts like any other.

## Figures

    unshare -Ur lanebreak dead-hosts --hosts 40

One caller makes 156 steps of 36 calls a second among 19,200 peers, and the hosts are killed after ten seconds. Each cell is the range of a run's 11 s after that, of about 1,700 steps.
The builds ran in turn on an idle machine of 32 cores, three times each. Seven loads ran side by side on four cores each, so even the P99 before the death was 10 to 93 ms. The released version ran each of the two deaths twice in a turn.

| | bcfcbf23 | The old lane, failing fast | The new lane | Target |
|---|---|---|---|---|
| One host: steps over 1 s | 22 to 39, without end | 7, 10, 13 | **7, 2, 4** | 5 |
| The last of those began at | the end | 6.1 to 7.7 s | 0.5 to 1.2 s | |
| Step P99 in the last 5 s, ms | 1,841 | 21, 28, 22 | **13, 14, 14** | as before the death, which was 23, 10, 17 |
| A rack of 40: steps over 1 s | 741 to 811 | 341, 306, 345 | **118, 111, 96** | 100 |
| The last of those began at | the end | the end | 1.9 to 2.9 s | |
| Step P99 in the last 5 s, ms | 1,844 | 1,842 | 116, 110, 109 | |
| Hellos a second that nobody answers | 1,943 to 2,118 | 1,278 to 1,365 | **218 to 242** | |
| With backups, a host or a rack: steps over 1 s | 0 | | 0 | 0 |
| A rack paused for 1 s: failed calls | 0 | | 0 | 0 |

The middle column is the gain of the default alone. No call to a live host failed in any run. TCP was not run again: in the trial that led to this work, its steps waited 2 s for a dead host without end.

**The rack misses its target in two runs of three.** 45% of steps have a call to it, and those that begin in the first second cannot end within one, which makes 70. The rest are calls to hosts that were first tried late, since each host needs its own 2 s.
The late P99 of 110 ms is probably ports that had no session yet after so short a warm-up, and wait 100 ms to inherit.

**A cost.** One dead host of eight ports draws 80 hellos a second even if every call has a backup, where the old lane sent 2 to 13.

**A wrong guess.** At first every watched port was probed at each tick. A server that was only behind, after a restart, then had to read 2,147 probes (`lanebreak scoreboard --replay outages:0`). So a port that is not yet suspect gets one every 300 ms, and that load now has 3. The table's figures are from before that change.
