# A cushion for late threads

## The problem

[For busy hosts](bulk-on-busy-hosts.md) the pacer was made to aim at a queue of half its threads' lateness, so that the link has something to carry while they are away. That was thought to cost the main job a tenth.
Measured again, in an hour when the machine's own tail was longer, it cost over half: a flood P99 of 2,056 us, against 1,314 with the old fixed queue, for no more goodput.

Bulk queues at a lower priority, so on a real switch this would not show. On the kernel rack we infer that a standing queue keeps HTB out of tokens, so that every short packet waits for a timer of the VM. A port with no priorities charges for the queue too.

We printed each interval. Our guess was that a few stalls inflate the mean, and that a median would mend it. That was wrong: idle hosts are always a little late.

| Microseconds | An interval's longest absence: P10, P50, P90 | Its mean | Mean queue |
|---|---|---|---|
| The kernel rack | 136, 222, 432 | 257 | 128 |
| The process rack | 94, 151, 250 | 167 | 112 |
| The kernel rack, on busy cores | 166, 767, 5,158 | 2,082 | 229 |

The wrong principle was that the cushion should be in proportion to an absence. A thread that is away for L in each interval T makes a chunk wait L²/2T on average, as in a queue whose server takes vacations.
That is 16 us on the idle rack, and over the limit of 500 on busy cores.

## The options

`lanebreak figures default --quick`, with `--rack process`, and `busy`, on a Xeon. Each series took its variants in turn, with new seeds. Medians of 10 to 12 runs in the first column, and 5 to 8 in the others. Compare within a series.

| Series | Cushion | Kernel: flood P99, us; Gbit/s | Process: Gbit/s | Busy: Gbit/s |
|---|---|---|---|---|
| 1 | L/2 (ce16084) | 1,893; 9.08 | 8.82 | |
| | L/4 | 1,631; 9.09 | 8.33 | |
| | (L - 200 us)/2 | 1,617; 8.91 | 8.07 | |
| | none | 1,236; 8.93 | 7.83 | |
| 2 | L/2 | 2,056; 9.11 | 9.00 | |
| | 70 us | 1,732; 8.98 | 8.96 | |
| | 35 us | 1,314; 9.06 | 8.50 | |
| | none | 1,209; 8.90 | 7.85 | |
| | *`tcp-careful`; `tcp-dscp`* | 1,451; 8.09 | 8.24 | |
| 3 | L/2 | 1,719; 9.11 | 8.91 | 7.34 |
| | 35 us | 1,273; 9.06 | | |
| | L/8 | 1,337; 9.02 | 7.73 | 6.60 |
| | L²/T | 1,470; 9.00 | 8.00 | 7.30 |
| | *`tcp-dscp`* | | 7.92 | 7.10 |
| 4 | L/2 | 1,945 (1,014 to 4,094); 9.14 | 9.00 | 6.95 |
| | **L²/2T, and at least L/2 up to half a grant** | **1,268** (880 to 1,794); 9.00 | 8.10 | 7.15 |
| | *`tcp-dscp`* | | 8.10 | |

The variants between were temporary switches, and were not committed.

## The price

**The process rack loses a tenth of its goodput,** and is level with TCP where it was ahead. Its flood P99 is the same either way (1,551 against 1,501), and so is that of `push`, within a wide spread (2,557 against 2,305).
It needs more queue than the kernel rack though its threads are less late, presumably because its switch is a thread too, so no function of lateness suits both. We chose the step's tail.

The least cushion, half a grant, is fitted to these runs. In the simulator's table of scenarios only `chaos` moved, from 721 errors to 724 amid its faults.
