# One lossy peer

**The problem.** [The audit](../runs/audit-of-the-second-version.md) saw a busy caller shed 615 calls to healthy peers, a second after its own link had healed, while one other peer was losing 30% of its packets.

**Finding it.** In the simulator, one host made 2,500 steps a second, each of four calls to five peers. Its own port had 0 to 200 ms of jitter from 1 to 2.5 s, and one peer lost 30% from 2.2 to 5.7 s.
Without the lossy peer the caller came back, and so it did when its own fault was loss alone. With both, calls waited 1.2 s for as long as that peer was lossy.

The window binds only when a quarter of the answers show congestion, and it stays until its backlog is gone. But once it bound, *every* loss cut it. So a level of loss that could never
have closed the window kept it shut, which kept the backlog, which kept it bound. Late answers already counted only above that quarter. Loss was the exception, and the exception was the fault.

| A loss cuts the window | Median call from 3.5 to 5.5 s, ms, in three seeds |
|---|---|
| always, as it did | 1230, 1199, 1199 |
| if a quarter of answers showed congestion within the last 250 ms | 1230, 1208, 1199 |
| **only while they do, like a late answer** | 380, 0.6, 0.6 |

The second was the cautious choice, and did nothing, presumably because an average of 32 answers passes a quarter by chance far more often than that. The third is one rule where there were two.
`relapse` and `backlog` have the same figures as before, and a pause of a third of slow hosts still fails no call.

**What is left.** The first seed is still slow. There is one window for all peers, so a lossy peer that gets about half of a caller's calls still looks like a shared bottleneck.
[What was done about that](congestion-is-a-queue.md) is another entry.
