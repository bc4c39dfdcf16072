# Longer holds

**The problem.** On separate VMs a packet costs far more than a call, and the slowest VM sent 1.3 to 1.5 packets a call however far behind it was.
Rule W9 holds small requests for each other, but any request of over half a packet ends the wait of all. A third of the mesh's requests are that long.
[Single runs among 200](../runs/the-third-version-on-separate-machines.md) had suggested that longer holds halve the failures.

**The result.** They gain nothing that repeats, and W9 stays as it is. 2727466c has the switches.

| | As it is | Requests of up to 2,800 B wait too | and for half of the queue, up to 200 ms |
|---|---|---|---|
| `scoreboard --lane express --quick`: errors in its 173 ordinary loads | 230 | 230 | 227 |
| in its 22 rare loads | 5,148 | 5,148 | 13,482 |

Among 51 VMs the variants sent 1.55 packets a call, for 1.59, and their median step was slower.

On one machine, responses of up to 2,800 B also showed a queue, and holds lasted up to 300 ms. Each figure is of one run.

| Failed calls | As it is | Longer holds |
|---|---|---|
| `mesh crowded --rate 260000 --milliseconds 3000` | 234,415, with 0.70 packets a call | 349,595, with 0.62 |
| `figures quota --quick` | 11,948; 19,506 in an earlier run | 7,140 |

That mesh is bound by cache misses and not by packets, so it could not have shown a gain.
