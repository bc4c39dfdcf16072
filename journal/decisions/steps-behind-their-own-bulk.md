# A step behind its own host's bulk

## The problem

In `steps` the caller only receives shards. We wrote a variant in which it also sends 50 of 16 MB in each wave. Its link to the switch is one FIFO, so there
priorities cannot help. In the simulator the flood P99 was 1.83 times the quiet one, and the slow steps had waited 90 to 110 us before their first handler started.

A sender keeps its bursts to 18 us of the link for 1 ms after its express lane has sent anything, and lets them be 55 us otherwise. At 1,250 steps a second, 29% of steps
follow a longer gap than that, and met a full burst from each of two bulk threads.

## The options

Small bursts cost every hop several times the work, and the fifty senders of an incast each answer a short call every few milliseconds. So a longer time for everyone would slow them all.
Instead each 2 KB that the express lane sends earns another millisecond, up to 20. A step earns nearly all of that, and a lone response no more than before.

| Flood P99 of steps, us | 1 ms | earned |
|---|---|---|
| Simulated, two bulk threads | 145 | 101 |
| Simulated, one | 114 | 108 |
| In the lab, two runs each | 388, 331 | 5,552, 312 |

Simulated goodput stayed at 9.29 Gbit/s; the lab's was 9.19 and 8.88 before, and 8.99 and 8.96 after. The 5,552 was not explained: runs of that hour had such stalls with either setting.
The choice rests on the simulator.
