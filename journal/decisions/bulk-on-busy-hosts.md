# Bulk on busy hosts, and under random loss

## The problem

[The audit](../runs/audit-of-the-release.md) found long messages refused on busy hosts where TCP finished them. On six VMs of two cores, one pulled from five beside 100 steps a second of 12 calls.
We printed, for each of the pacer's intervals, how long grants had been held back by the pace, the cap and the windows. TCP was BBR. The network is a tunnel that uses the VMs' own cores, and its speed wanders by half.

| What limited the rate | How it showed |
|---|---|
| **The socket.** With `rmem_max` at 212,992 it holds 2 ms of data, and a thread is away for longer | 5% of chunks overflowed, and kept every window near 80 KB. With no pacing and a cap of 2 MB, 50 x 2 MiB took 1.3 s; with 4 MiB sockets 0.83, as TCP did |
| **A turn for each two packets**, with its yield, where nothing joins them into batches | A tenth of the rate |
| **One stall** of 25 ms on the way | The estimate fell to a fifth, and came back by a quarter an interval |
| **A target of 55 us**, whatever the hosts | The pace was trimmed for most of the time |
| **A lone flow** was held to an eighth of the cap while queued | Nobody else could use the rest |
| **Every loss cut the window** | With 1% loss a lone call got 0.1 Gbit/s: 30 MB always failed, where TCP took 0.3 to 0.5 s |
| The cap counted all time in hosts, which more credit lengthens | Even sockets of 4 MiB overflowed |

## What changed

The rules are B1, B2 and G3 of [the protocol](../../docs/protocol.md).

- Where buffers are small, messages are spread over 16 sockets. A turn reads until it has most of a batch.
- The queue that is aimed at is 20 us and half of how late our threads are, up to 500 us. While time is short it is a whole round trip, of which hosts count for 8 ms at most.
- One interval of long delay changes nothing. A second does.
- A loss with no queue, within a twentieth of the window, is not congestion, much as in TCP Veno.

## Figures

Milliseconds, old and new in turn, three or four runs of several pulls each. **The VMs ran drafts**: they had grants half as long, and a longer target while time is short in place of repeated startup.

| | Before | After | TCP |
|---|---|---|---|
| Busy, small sockets: 50 x 3.5 MB | **70 of 450 refused** | 1,500 to 1,743, none | 1,004 to 1,310 |
| The same: 50 x 2 MiB | 1,206 to 1,539 | 901 to 1,376 | 611 to 1,091 |
| The same: 7.4 MB alone | 100 to 458 | 88 to 274 | 88 to 163 |
| Busy, 4 MiB sockets: 50 x 2 MiB | 893 to 1,227 | 939 to 1,326 | 544 to 765 |
| Busy, 1% loss, 1% reordered: 7.4 MB alone | 421 to 1,050 | 116 to 580 | 93 to 791 |
| The same: a larger call | 30 MB: **4 of 4 refused** | 50 MB: 1,028 to 1,291 | 50 MB: 608 to 936 |
| Idle: 50 x 2 MiB, the median | 750 | 576 | 547 |
| Idle: the step's P90 in those pulls | 4 to 6 | 4 to 11 | 325 to 390 |
| Idle: its P99, where the quiet one was 4 to 7 | 11 to 21 | 14 to 49 | 489 to 980 |

An earlier draft had one refusal in 600 shards of 3.5 MB, in a run beside which TCP took 1.0 to 1.6 s.

In the lab on a Xeon, with the final code, in turn.

| | Before | After | TCP |
|---|---|---|---|
| `default`, 13 runs: flood P99, us; Gbit/s | 974; 9.27 | **1,141**; 9.29 | |
| `push`, 8 runs: flood P99, us | 1,330 | **1,496** | |
| `default --rack process`, 3 runs: flood P99, us; Gbit/s | 1,311; 8.92 | 1,211; 9.09 | |
| 50 x 16 MB between busy hosts, ms | 1,140 to 1,215 | 861 to 1,026 | 888 to 911 |
| 64 MB between busy hosts, ms | 137 to 158 | **147 to 176** | 87 to 291 |

**The longer queue costs the kernel rack's flood P99 about a tenth.** In seven more runs of a draft it was 885 us before, 1,070 with half of the lateness, and 976 with a quarter.
A quarter gave up the gain on the process rack: 8.27 Gbit/s against 8.76, where it had been 8.25. The lone call is bound by one thread's half of a core, and takes 123 ms if that never yields.


Simulated, seed 3, plain hosts unless said.

| | Before | After |
|---|---|---|
| `incast --no-priorities --hosts tuned --warm`, short P99 | 9.6x | 5.6x |
| `steps-few --no-priorities`; `incast-loss`; `shuffle`, Gbit/s | 8.82; 7.47; 6.94 | 9.26; 9.06; 8.14 |
| 50 x 16 MB with 50, 150 and 300 us of jitter | 6.9, 7.7, 6.9 | 9.2, 8.4, 8.1 |
| *What it costs:* the same, tuned | 8.7, 8.7, 8.1 | **8.5, 7.1, 7.9** |
| `shuffle --hosts tuned` | 7.18 | **6.73** |
| `scatter`, short P99 (7 to 13x, and 9 to 16x, on other seeds) | 5.4x | **13x** |
| Drops at a port of 200 KB with no ECN, of 1.1 M packets | 4,790 | **45,275** |

## What failed

These were temporary switches, and were not committed.

| Tried | Result |
|---|---|
| A margin of half of the time in hosts, always | It feeds itself: the idle step's P90 went to 45 to 370 ms |
| No limit on the part for lateness | Busy VMs with large sockets reached 0.87 of TCP's rate, and `busy-shards` 1.0. But the tunnel makes an idle VM's threads as late as a busy one's, and there the step's P90 went from 6 to 18 ms |
| A margin of 4 ms while time is short | `overload --hosts tuned` filled its port: a short P99 of 9.4x, for 1.8x |
| No repeated startup | Sixty receivers behind one uplink dropped next to nothing, but `uplink-path-cut` lost two calls. A margin of 128 packets in its place cost a slow link's overload 5 shards of 39 |
| Halving the estimate at most | When the link really slowed, our own queue passed for ambient |
| A loss rate for the whole endpoint | After one overflow it stayed high for as long as the crushed window took to refute it |
| Slow start after any stray loss | Two to four times the drops at shallow ports |
| Eight bulk threads on two cores | Faster when busy, and a quarter slower when idle |
| No long time slice | No gain that repeated |
| Growth while a sender holds grants | A twentieth on busy hosts, but five times the drops in `shuffle` |
| Grants half as long | No gain, and `long_messages_that_short_calls_shut_out` failed |

## Still weak

- While time is not short, a pull between busy VMs takes about 1.6 times TCP's time. Nothing that we measure tells those hosts from idle ones.
- Where buffers are small an endpoint has up to 15 more descriptors. With a limit of 1,024 besides, one test of 20 endpoints and 400 sockets runs out.
- While time is short, small sockets overflow by a tenth of the chunks.
- **Two tests of stalls pass only with their own seeds**, before and after. `long_messages_that_short_calls_shut_out` broke a limit with five other seeds of five, and the load of
  `sixty_receivers_behind_one_slow_uplink` with five or six other traces of six. Their limits and seeds were not touched.
