# The budget meets a real network

On 51 separate VMs whose tunnels run on their own cores: round trips of 1.5 ms, jitter of several, about 2 Gbit/s into one
machine, no marks, no stated rate, and next to no loss. The simulator has no jitter, and showed none of this. The network
grew noisier over the hour (a quiet P99 of 3.5 ms at first, and 6 to 20 later), so only rows of one table compare.

**Delay that is not ours.** The first incasts looked fine, at 1.4 and 1.9 Gbit/s. But in one wave the last sender took
1.1 s for 4 MB, alone. Sending 8 MB from each machine in turn, two took over 500 ms where TCP took 61 and 113. A log of the
rounds showed the window falling from 410 to 41 KB while the delay stayed at 2 to 3 ms: a busy VM, not a queue. So delay
alone now leaves a floor, from the best that the path has carried. With 6 ms of jitter added to 16 senders:

| | 8 MB from each of the 16 |
|---|---|
| No floor | 15 refused, on an idle link |
| A floor of half the best product | none refused; 306 to 577 ms |
| TCP | 106 to 351 ms |

A version that remembered the best product itself kept one whose round trip a queue may have inflated, and the simulator's
`mixed` lost a call. The floor is now the best rate times the *least* round trip, which left `mixed` as it was on 12 seeds.

**The target.** Meanwhile, for long fast paths in the simulator, the tolerated delay had gone from one round trip to an
eighth. Here an idle path's delay wanders by more than that.

| | `machines-incast`, Gbit/s | Errors | Median for 8 MB alone |
|---|---|---|---|
| An eighth, no floor | 0.12 | 351 | 502 ms |
| An eighth, with the floor | 0.93 | 24 | 92 ms |
| A round trip up to 1 ms, with the floor | 1.54 | none | 47 ms |

It is one round trip again, up to 2 ms.

**A noisier hour.** That gave 1.07 and 1.18 Gbit/s pushed, against TCP's 1.5, and 18 and 47 errors pulled. One or two
runs each of `machines-incast-pull`, which is too few to be sure of:

| | Gbit/s | Errors |
|---|---|---|
| As it was | 0.95 | 59 |
| The least delay of three rounds | 0.97, 1.17 | 46, 6 |
| That, and twice the headroom | 1.33, 1.10 | none, 6 |
| Those, and a floor of a whole product | 1.48 | none |

I kept the headroom, on paths of 750 µs or more, and the floor. I left out the three rounds, which seemed to do nothing and
would slow the answer to a real queue. The [result](../runs/scale-before-the-release.md) was 1.18 to 1.41, and still errors in a pull.

**Refusing too soon.** Every one of those errors came in the first wave, between 0.1 and 0.2 s. Waiting 250 round trips
before refusing, if that is over 100 ms, gave no refusal in three pulls. They ran at 1.7 to 1.95 Gbit/s, so the network
was faster by then too, and no run without the change was made beside them.

**Left over.** A receiver that has only ever heard unsteady senders has no good rate to take a floor from. A sender that
pauses for a few milliseconds has its whole window granted again: 3% of the packets of a lone transfer were duplicates, and
0.6% in an incast.

## A slow path from every sender

Later, only 17 VMs could be had, with three or four hosts on each and the receiver alone. Round trips were 3 ms, and
`machines-incast` carried 0.57 Gbit/s and refused 146 of its 400 shards, where TCP pulled 1.5. The wait before refusing was not
the matter: a pull with it and one without both had no errors.

I suspected the budget again. Without the pacing of grants, without the cut for silence, and with three times the tolerated delay,
the window averaged anything from 290 to 570 KB, and the rate stayed at 0.48 to 0.56. So the queue was real. A bare UDP stream
between two machines then carried 0.36 Gbit/s, and 0.86 between two others. The bottleneck was each *sender's* tunnel, and a crowd
was served two senders at a time.

| One sender of a crowd may have | Three waves, Gbit/s | Whole runs: push | pull |
|---|---|---|---|
| half of the budget | 0.51 | 0.42, 233 errors | 0.78, 27 errors |
| a quarter | 0.64 | | |
| an eighth | 1.13 | 1.00, 1.00, no errors | 1.12, 1.11, no errors |
| a sixteenth | 0.96 | | |
| TCP | | 1.58 | 1.63 |

It is an eighth now, on paths of 750 µs or more. The runs had that as a setting that applied to every path, and all of theirs
were longer. A rule that widens the spread while senders, not the link, are the limit would be better than a threshold, and was not built.
