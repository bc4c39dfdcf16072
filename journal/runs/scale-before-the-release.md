# Scale before the release

[The first version at scale](the-first-version-at-scale.md) gives that version's final figures. These older ones are kept for what they show that it cannot:
51 machines under faults and beside TCP, and what happens on a slow or crowded machine. `git show ea77a6f:docs/scale.md` has them all.

## Separate machines

The runs on 51 VMs are of 5a6d56d or near it, before a change of cipher and of the wire. Those on 17 are of acd7e33, the incasts with the change that became 44caa45.

| | 51 machines | 17 machines |
|---|---|---|
| Incast: short P99 over the lone median | 3.1x to 6.0x; TCP 130x or more | 6.0x to 8.3x; TCP 175x or more |
| Incast: goodput, of TCP's | 81 to 95% | 63 to 69% |
| Incast: errors | push none; pulls 10 and 24 of 400 shards | none |
| `machines-endure` | promises kept, twice; stalls of 182 and 95 ms | promises kept; 337 ms |
| Steps at `--scale 4`, on 32 and 51 | 229 k and 366 k calls/s, no errors | |
| Steps at `--scale 12`, on 32 and 51 | 686 k and 1,105 k; on 51, 27 unknown and a stall of 1,930 ms | |

At ea77a6f, 77 to 113% of TCP's goodput on 17 machines need not be its own doing: their round trips were 2 ms by then, not 3.
[The budget's story](../decisions/budget-on-real-machines.md) has the pulls' errors.

## A slow or crowded machine

`fleet-light` once had 52 errors that no kill explained, on a busy machine. So it was run again, at bff7227, beside loops that only spin:

| Loops | A wave of 50 MB took | Errors away from kills | |
|---|---|---|---|
| none | 0.45 s | none | |
| 32 | 1.1 to 1.5 s | none | |
| 80 | all of its 2 s | 166, every one a shard of a wave | promises kept |
| 32, each with as large a share as the whole lab | | 95% of all calls | calls ended up to 4.6 s after their start |

Switches that wait tens of milliseconds for a core make the links too slow for a wave, which is then an overload. The 52 were most likely
that, but their record is gone. In the last row 2,460 processes had about one core between them, and no timer could be kept.

At 04bf95d the VM was once slow enough to halve a bare echo's rate. `incast` then carried 6.6 Gbit/s, `starve` refused 10,062 of its 27,265 calls, and
`overload` finished 11. In two runs on a slow VM, a bystander's P99 in a rush of hellos was 32x and 37x, and in one of five on an idle one at acd7e33, 17.5x.

## What got worse

Up to bff7227 the simulated short P99 in `scatter` and `shuffle` was 2.3x and 3.6x, and it is now 5.0x and 7.2x. The likely cause is that
senders' bursts grew, to spare real processors.
