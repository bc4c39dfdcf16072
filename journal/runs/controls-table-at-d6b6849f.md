# The table of congestion control at d6b6849f

`lanebreak figures control --quick --seed 4101`, once, on an AMD EPYC VM of 32 cores. It precedes [these mends](../decisions/short-queues-beside-short-calls.md).
**A hypervisor kept the cores waiting for a sixth of the time that they ran**, unevenly, and each run's steal was not kept. Rows with a star were far better in other runs.

| Lanebreak; `tcp-dscp` | Gbit/s | Flood P99, ms | % dropped | Failed |
|---|---|---|---|---|
| `default` * | 4.5; 5.3 | 194; 66 | 9.1; 0.9 | 10; 0 |
| `fifo` | 8.9; 9.2 | 2.9; 4.7 | 0.07; 2.7 | 0; 0 |
| `neighbour` | 5.3; 6.8 | | 7.3; 5.7 | 0; 0 |
| `neighbour-fifo` | 5.2; 6.5 | | 8.3; 5.9 | 0; 0 |
| `busy-shards` | 5.9; 6.9 | | 1.5; 1.3 | 0; 0 |
| `pullers-2` * | 1.7; 1.8 | 46; 20 | 2.8; 4.1 | 0; 0 |
| `pullers-2-known` | 1.8; 1.8 | 3.8; 22 | 0.19; 4.1 | 0; 0 |
| `pullers-2-apart` | 1.8; 1.8 | 5.1; 24 | 3.5; 4.1 | 0; 0 |
| `pullers-10` | 9.0; 8.2 | 2.5; 31 | 0.47; 2.5 | 0; 0 |
| `pullers-10-known` | 9.1; 9.1 | 4.7; 12 | 0.24; 3.3 | 0; 0 |
| `pullers-10-apart` | 9.2; 9.1 | 2.6; 14 | 3.2; 3.2 | 0; 0 |
| `pullers-25` | 21.8; 22.1 | 3.7; 21 | 0.19; 0.63 | 0; 0 |
| `pullers-25-known` | 21.9; 21.4 | 1.4; 28 | 0.18; 0.38 | 0; 0 |
| `pullers-25-apart` | 22.4; 21.7 | 2.9; 21 | 5.1; 0.51 | 0; 0 |
| `starve-plain` | 8.8; 9.3 | | 0.38; 3.9 | 0; 0 |
| `starve-tuned` | 3.2; 6.0 | | 0.14; 1.0 | 12,293; 474 |
| `pages-3` | 2.4; 2.7 | 9.6; 17 | 2.2; 2.6 | 0; 0 |
| `pages-10` * | 0.7; 4.9 | 11; 1,832 | 0; 0.18 | 119,108; 0 |
| `quota` | 0.1; 1.2 | failed; 102 | 0; 0 | 38,261; 0 |

After `relapse` Lanebreak was back in 0.9 s, and TCP never. In `thrice` * it was back in 1.8 s with 59% for whole steps, and TCP in 0.6 s with 55%.
