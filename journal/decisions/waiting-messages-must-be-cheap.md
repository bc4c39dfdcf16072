# Waiting messages must be cheap

## The problem

Every message has to keep moving, so one that waits its turn is *nudged*: granted a single packet now and then. Its caller also
probes it, to notice a crash. Both looked negligible beside a link's bytes. In the simulator they were, and `starve` passed.

On real processes `starve` collapsed every time. It offers 9.3 Gbit/s of 128 KB messages to a link that carries 9.32, so about a
thousand are soon waiting. Each was nudged every 30 ms and probed at 5, 10, 20 and 40 ms, a packet at a time, and an unanswered nudge was
repeated within 20 ms. That cost system calls, not bytes. Once a switch's thread fell behind, nudges went unanswered, and so multiplied.

## What was changed

- Nudges go by sender, on a grid of 14 ms, so those of one sender share a send in both directions. They come every 42 to 56 ms.
- At most 32 are unanswered for each sender. Beyond that, one goes for each answer.
- A call whose message is in the bulk lane is probed every 40 to 80 ms, on a grid for its session.
- A sender uses full batches, unless its own express lane has shared the link in the last millisecond. Bursts of 12 us for everyone had
  been the first design. They protect a host's own short calls, but cost every hop four times the system calls, and most shard senders have no
  short calls at that moment.

| `lanebreak lab ...` | before (fec1641) | after (8e2d291) |
|---|---|---|
| `starve`, calls that succeeded of 27,265 | 1,192, 1,449 and 1,746 (AMD EPYC); collapsed twice in two on a Xeon | 27,265 (Xeon, one run) |
| `starve`, nudges and probes | about 300,000 and 450,000 (Xeon) | 36,075 and 21,752 |
| `incast` goodput, Xeon | 7.94, 8.29, 8.65 Gbit/s | 9.12 (one run) |
| `incast` goodput, AMD EPYC | 5.42, 5.77 | 7.34, 7.46, 7.60 (at 6fd403a) |
| `overload`, shards that finished | 26 | 31 |
| longest stall | 33 to 36 ms | 56 to 70 ms |

The price is the last row. The aim is 100 ms. The test that pins the nudges' interval had its limit raised with it, from 40 to 60 ms.

## What it taught

The simulator charges hosts for packets, but not switches, and it never falls behind. So it cannot show a collapse that comes from a slow machine.
Any timer that fires for each waiting thing needs a bound that answers to how fast its packets are being worked off.
