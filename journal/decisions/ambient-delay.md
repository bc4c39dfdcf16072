# Ambient delay

## The problem

On [51 separate VMs](../runs/the-second-version-on-separate-machines.md) a step's flood P99 was 62 ms, against 9.6 for a careful TCP user. We had guessed at the cause. This time
we printed the pacer's state for each interval, and saw two faults that take turns.

- **That network delays a packet by 0.5 to 2 ms even when it is empty.** The target was 0.2 ms, so the pace was always trimmed, and the estimate followed our own trimmed pace down:
  from 2 Gbit/s to 0.05 within 100 ms. Grants were then of one chunk each.
- **Then trimming was given up**, or a shard ran short of time, and the windows alone decided. Nothing is ever dropped there, so they grew until 4 to 7 MB were under way, behind 20 ms of queue.

A fixed cap showed what the network allows. Each row is one run of 50 x 3 MB pulled beside 100 steps a second. Times are of steps, in milliseconds; the quiet P99 was about 10.

| | Mean delay | Flood P90 | Flood P99 | Gbit/s |
|---|---|---|---|---|
| The old pacer | up to 20 | 61 | 102 | 1.35 |
| A cap of 256 KiB | 1.5 | 7.3 | 20 | 0.52, and 37 shards failed |
| 512 KiB | 1.6 | 8.2 | 10.8 | 0.98 |
| 1,024 KiB | 3.4 | 25 | 83 | 1.19 |
| `tcp-careful` | | 6.3 | 9.8 | 0.69 |
| `tcp-dscp` | | 518 | 686 | 1.14 |

So there is a knee, and it lies where the delay begins to rise above what it is anyway. The wrong principle was that all delay is either our queue or a reason to stop looking at delay.

## The design

Keep a second belief beside the rate: the **ambient** delay, which is there however slowly we send. The target lies a margin above it. It is learned from what our own changes of rate do.
If we have halved the rate and the delay has not fallen, the delay is ambient and the cut is undone. If the rate grows by a quarter in startup, the delay before was ambient too.
Jitter and a queue that CUBIC keeps are then one case. Beside CUBIC the target lies above the port's buffer, so loss decides, with no mode for it. The rules are B2 to B4 of [the protocol](../../docs/protocol.md).

This is not a published algorithm taken whole. It is Swift's trimming and BBR's startup, with a base delay that is learned again by slowing down, as in BBR's ProbeRTT and LEDBAT++.
None of those alone would do: Swift needs its target to be configured, BBR stands a round trip of queue, and LEDBAT yields to TCP.

## What each part is for

Simulated, with plain hosts, unless said. `scripts/write-late-cases` writes the loads; the jittery incasts are its `idle` with a `jitter` fault on host 0. Figures were taken with one part changed at a time, while the others were still changing.

| Mechanism | Source | Without it |
|---|---|---|
| Ambient delay from cuts in vain | BBR's ProbeRTT, LEDBAT++ | the fall to 0.05 Gbit/s above |
| Ambient delay from growth in startup | BBR's full-pipe test | the first 4 MB call under 20 ms of jitter takes 960 ms, not 573 |
| Only cuts of our own count, and not while the queue still grows | | `neighbours` at a twentieth of its rate: 38,654 drops and a stall of 578 ms, for none |
| A longer target for a slower receiver | Swift's flow scaling | `neighbours`, tuned: 55,723 drops and a short P99 of 2 ms, for none and 24 us |
| Startup again while time is short | BBR's ProbeBW | 150 us of jitter can hold the rate at 4.1 Gbit/s, and 11 of 100 shards fail. On VMs, 0.03 Gbit/s and 87 of 200 |
| The margin covers late hosts while time is short | | busy VMs: 0.42 Gbit/s and 15 of 200 fail, for 0.59 and none |
| A flow over the target gets an eighth of the cap | SIRD's sender window | VMs: flood P90 107 ms, for 12 |
| Grants of a quarter of a round trip | | `small-busy-pull`: 0.21 Gbit/s, for 0.66 |
| A late thread makes up a round trip | | busy VMs: 0.47 Gbit/s, for 0.59 |
| Forgetting ambient delay | BBR's windowed minimum | `the_queue_is_short_again_after_ambient_delay_has_ended` |

Gone are Copa's competitive mode with its cycle, the retry when the queue tripled, the cap's term for queued bytes, sizing by the best rate seen, and the pacer standing aside when time is short.
The code did not shrink by it: the rule that replaced them is as long as they were. The test of a wandering link has its limit of 85% back.

## What failed

- **The product of the gains as the evidence of a cut.** Eight receivers behind one port hover at a gain of 0.99, which multiplies up to a half without any of them slowing down.
- **No longer target for slower receivers.** That is best under jitter (8.2 Gbit/s at 150 us), since the longer target makes a range of delays at which a low rate is stable. But without it one of eight receivers is starved,
  takes the others' queue for ambient, and all ratchet up to the buffer's size. Both are needed, so the stable low rate is instead escaped by startup when time is short.
- **Giving up marks at the moment that delay is found ambient.** Windows that marks had crushed before that moment stayed so: 5.5 Gbit/s beside CUBIC. Marks keep a count of their own.
- **Holding a queued flow to 128 KiB, and stopping its window's growth.** Best on idle VMs (a flood P99 of 10.6 ms), but eight such flows cannot fill a busy host's round trip: 21 shards failed.
- **A margin that always covers late hosts.** A sender holds grants longer the more it is given, which widens the margin again.
- **Wrong guess:** that a slow step in those runs had met the network's queue. Often one peer's answers were 60 ms late, and the caller's own window then held every step back for 100 ms and more.

## Still weak

- Eight *plain* receivers behind one port without ECN find each other's startup queue ambient, and drop as TCP would (56,000 packets, for 43,000 before). With ECN, or a known rate, they drop next to none.
- A port that drops before it delays much can pass for ambient too. With one of eight paths cut on the kernel rack, 7% of chunks were lost, for 1% before.
- Jitter of 50 to 300 us costs a tenth to a fifth of the link in the simulator: 7.1, 8.0 and 7.2 Gbit/s at 50, 150 and 300 us, where the old pacer had 6.9, 6.9 and 7.9.
- On busy hosts we get about a tenth less than the old pacer did, for a shorter tail.

## After the audit

An independent audit on busy VMs with stock socket buffers found long calls taking two to five times as long as TCP's (which was BBR there), and some that fitted were refused. Three things changed.
The figures are of single runs on six busy VMs, in Gbit/s.

- **Credit is no longer capped at the socket's size.** Most of it is at the sender or in the network, and an overflow is a loss like any other. Lone calls of 7.4 MB went from 0.10-0.21 to 0.28-0.41, where TCP had 0.29-0.38,
  and a pull of 50 x 2 MB from 0.61 to 0.68, where TCP had 1.06. A cap of the socket plus one round trip lay between. The simulated `small-busy-pull` lost a tenth by it.
- **The window's floor under loss is taken over the whole round trip**, with the time in hosts, and not over the empty network's.
- **While time is short, the margin is half a round trip.** A quarter gave 0.66 and a step P99 of 41 ms; a whole one 0.81 and 349 ms, and stalled `sixty_receivers_behind_one_slow_uplink`; TCP had 1.20 and 134 ms. A half passes that test, and was not run in this trial.

A receiver also starts up again after a pause, if its rate is under half the best that it has seen. That was reasoned from the audit's lone calls, and not measured by itself.
