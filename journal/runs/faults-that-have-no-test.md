# Faults that were seen but have no test

Each showed in a long run, and none has been traced to a cause. When one is reproduced, it gets an entry in `bugs/open` and leaves this list.

| What was seen | Where | May belong to |
|---|---|---|
| Requests waited 0.6 s as a hop began to drop packets with a DSCP | [The audit's scene `marks`](the-fourth-searches-and-fixes.md#the-audit) | [Jitter puts off the test of a path](../bugs/open/bug-jitter-puts-off-the-test-of-a-path.md) |
| One response stalled for 624 ms as a hop began to drop packets with ECN. Seen once | [An earlier audit](audit-of-wire-version-3.md) | |
| Two calls of one step expired after 0.19 s of their 1.9. Seen once | [The same audit](audit-of-wire-version-3.md) | |
| While a caller pushed shards, its steps' P99 was now and then five times the previous release's | [Three versions in turn](three-versions-in-turn.md) | |
| 177 calls were shed as *overloaded* in the last second of a one-way cut of their caller | [The audit of version 0.2](the-audit-of-version-0.2.md#what-was-broken) | |
| Streams whose own endpoint closed now and then ended `SessionLost`, or a bare "unknown". It did not repeat alone | An independent review of version 0.2 | |
| On 256 overloaded VMs, calls ended late, calls between healthy hosts failed, and one push of 256 gave up on a live server | [256 machines](256-machines.md) | [An overloaded mesh takes calls faster than it ends them](../bugs/open/bug-an-overloaded-mesh-never-shuts-its-door.md) |
| With `silence=3`, two pauses of a server of 2.8 s, 0.1 s apart, ended a stream in 3 trials of 12. It could not be forced | [A review of the fixes to streams](a-review-of-the-fixes-to-streams-and-connectors.md) | |
| On loopback, a pull of 32 MB by an endpoint with `link_gbps=0.2` took 0.07 s where the rate needs 1.3 s: in 21 of 24 pulls on 0e476101, and 14 of 24 since. A server's first pull was seldom so quick. Tests that count on that setting to slow a pull can fail by chance | [A run of all tests](tests-that-could-fail-by-chance.md#two-that-failed-in-a-run-of-all-tests) | |
