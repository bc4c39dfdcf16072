# Calls to dead peers leave the shared gate

**The problem.** With a third of 51 VMs cut off for 3 s, [healthy callers shed steps](../runs/faults-on-separate-machines.md) whose other calls were to healthy hosts. All ended after 1.33 s, which is a gate's patience.
A trace of one such caller showed why:

| Seconds after the cut | Open at the shared gate | Of those, to silent peers | Its limit | Calls waiting; the oldest, ms |
|---|---|---|---|---|
| 0.2 | 397 | 0 | 440 | 36; 0 |
| 0.9 | 692 | 635 | 606 | 924; 292 |
| 1.5 | 697 | 697 | 607 | 2,640; 894 |
| 2.1 | 418 | 418 | 608 | 3,804; 1,330 |

A call to a dead peer stays open for 1.9 s. So a gate that has a limit when peers die fills with such calls, and then lets one step go in four round trips. Each of those steps renews the limit.
The congestion windows already gave such calls' slots back, and the gates did not. One machine had not shown it, since its callers had no limit when their peers died.

**Chosen.** While the shared gate has a limit and a queue, the caller looks at its bundles every 25 ms. Those for a *faulty* peer, by the windows' own test, stop counting (`samples.rs`). A caller with no queue pays one branch for each call.

| Failed between healthy hosts, a third cut off for 3 s | Without | With |
|---|---|---|
| 51 VMs, 3,000 calls a second each | 6,396 | 0 |
| 51 VMs, 2,500 | 835 | 0 |
| The longest call to a living peer in `calls_to_dead_peers_do_not_fill_the_shared_gate` | 476 ms | 82 ms |

The VMs' rows are one run each, in turn, of one binary with a switch (bcf29960, `LB_X=1`).

| Not chosen, and not built | Why |
|---|---|
| Write a bundle off when it is retried | A silent channel retries only one of its bundles in each gap, and the budget spaces those further |
| A gate that hears nothing forgets all that it holds, as TCP does after a timeout | A caller that is itself behind hears nothing too, and would send a second window |

**A wrong guess.** The first test made the servers late for half a second, by 15 ms a call, and passed without the change. We built the trace only then.

**What is left.** A peer is faulty only after two unanswered retries, 100 ms and two timeouts. On a busy VM that took 0.6 to 1.4 s, for which steps still wait. A dead peer's own gate also holds its steps until its limit lapses, about half a second later.
