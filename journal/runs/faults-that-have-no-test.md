# Faults that were seen but have no test

Each showed in a long run, and none has been traced to a cause. When one is reproduced, it gets an entry in `bugs/open` and leaves this list.

| What was seen | Where | May belong to |
|---|---|---|
| After a pause, a nearly full server with many callers caught up more slowly than over TCP. Requests waited over 500 ms, and TCP's did not | [The audit's scene `busy`](the-fourth-searches-and-fixes.md#the-audit) | [A host that is short of time stays behind](../bugs/fixed/bug-a-host-that-is-short-of-time-stays-behind.md) |
| Requests waited 0.6 s as a hop began to drop packets with a DSCP | [The audit's scene `marks`](the-fourth-searches-and-fixes.md#the-audit) | [Jitter puts off the test of a path](../bugs/open/bug-jitter-puts-off-the-test-of-a-path.md) |
| One response stalled for 624 ms as a hop began to drop packets with ECN. Seen once | [An earlier audit](audit-of-wire-version-3.md) | |
| Two calls of one step expired after 0.19 s of their 1.9. Seen once | [The same audit](audit-of-wire-version-3.md) | |
| While a caller pushed shards, its steps' P99 was now and then five times the previous release's | [Three versions in turn](three-versions-in-turn.md) | |
| With UDP blocked and a round trip of 100 ms, the first call waited 1.14 s, where the aim is under a second. From 200 ms the first long response failed | An independent review of version 0.2. [The guide](../../docs/tcp.md#limits) now says so | |
| A declared call that reads into a buffer gets no backup, against P163. A member that stayed dead timed out 11 such calls in 10 kills | [An independent review](../bugs/fixed/bug-a-declared-call-did-not-wait-for-its-buffer.md). The guide now says so | |
| Where 48 hosts all pull and push pages beside steps, 1,355 to 7,726 of 334,786 calls failed, and none over TCP | [`lanebreak figures pages-mesh`](../decisions/pushed-pages.md) | [Steady pushes collapse a busy receiver](../bugs/open/bug-steady-pushes-collapse-a-busy-receiver.md) |
| A cache's server restarted while another was cut off one way. Values that were then stored on it missed once the other was back, against P69. No hit was wrong. Seen once | [The audit of version 0.2](the-audit-of-version-0.2.md#what-was-broken) | [A silent server hides the others' values](../bugs/open/bug-a-silent-server-hides-the-values-of-a-cache-that-had-no-client.md) |
| After a pause, a caller ended its overdue calls up to 112 ms after it woke, and a call with a timeout of 4 ms took 346 ms | The same audit | |
| 177 calls were shed as *overloaded* in the last second of a one-way cut of their caller | The same audit | |
| Over TCP, half of a caller's connections were dropped in silence. The dead ones were found one after another, in 0.55 to 0.8 s each, and a pull of 6 MB failed in 5 trials of 89 | An independent review of version 0.2 | |
| Streams whose own endpoint closed now and then ended `SessionLost`, or a bare "unknown". It did not repeat alone | An independent review of version 0.2 | |
| On 256 overloaded VMs, calls ended late, calls between healthy hosts failed, and one push of 256 gave up on a live server | [256 machines](256-machines.md) | |
