# Figures that left the manual

[Performance](../../docs/performance.md) held these until [the final code was measured](three-versions-in-turn.md). None describes that code.
The bulk rates are of the third version, before its last changes. The rest was measured before release 0.1.0, on a Xeon, and [the last figures](the-last-figures.md) of that release have the tables.

## Through the software switch

    lanebreak figures default steps --rack process --quick --runs 5

No call failed.

| | Lone P50 | Quiet P50 | Quiet P99 | Flood P50 | Flood P99 (range) | Gbit/s | CPU a step |
|---|---|---|---|---|---|---|---|
| Lanebreak | 543 | 515 | 1,254 | 640 | **1,525** (1,188 to 19,582) | 7.92 | 795 |
| `tcp-dscp` | 502 | 535 | 1,131 | 794 | 4,427 (3,094 to 8,949) | 8.02 | 963 |
| *The scenario `steps`* | | | | | | | |
| Lanebreak | 880 | 697 | 2,192 | 910 | **2,229** (1,963 to 6,598) | 6.99 | 2,613 |
| `tcp-dscp` | 629 | 629 | 1,272 | 906 | 24,740 (8,865 to 60,903) | 7.74 | 1,817 |

The flood P99 is 1.35 and 1.75 times TCP's quiet P99, where the aim is 1.25. In `steps` goodput is 0.90 of TCP's, and CPU a step 1.4 times. All are **missed**.

## Shards on a bad day

    unshare -Ur lanebreak figures cold small-sockets busy-shards --runs 8
    unshare -Ur lanebreak figures neighbour neighbour-fifo jitter busy-call --runs 3

A run of each [experiment](../../docs/lab.md#comparing-transports) is 250 shards, or five calls. The aim is that none fails, and none did.

| | Shards | Gbit/s (range) | `tcp-dscp`, one run |
|---|---|---|---|
| `cold` | 2,000 | 9.00 (8.90 to 9.15) | 9.33 |
| `small-sockets` | 2,000 | 9.15 (9.03 to 9.25) | |
| `busy-shards` | 2,000 | 6.99 (6.67 to 7.19) | 7.02 |

| Beside four CUBIC streams | Shards | Gbit/s (range) | The streams' | Aim: 5.5, and 1.5 for them |
|---|---|---|---|---|
| `neighbour` | 750 | 5.49 (5.39 to 6.35) | 3.59 | **missed**, barely |
| `neighbour-fifo` | 750 | 5.41 (5.36 to 5.62) | 3.65 | **missed**, barely |

| One long call | Calls | Median, ms (range) | `tcp-dscp`'s | Aim: 1.5 times TCP's time |
|---|---|---|---|---|
| `jitter` | 15 | 263 (233 to 296) | 461 | 0.57, met |
| `busy-call` | 15 | 163 (160 to 215) | 351 | 0.46, met. But in other series TCP took about 100 ms |

## Bulk rates

    cargo build --release && scripts/bench-bulk 4 4 1500 300

One host pulls from another into cold buffers, with four cores each, over veth with no limit on the link. TLS is rustls, with a connection for each core. One run of 785388fb's bulk lane,
on an idle EPYC VM without AVX-512. Rates differ by up to a fifth between such VMs, and TLS's and TCP's by more.

| Calls | Gbit/s | A call | Rate over TLS's | over plain TCP's |
|---|---|---|---|---|
| 64 MB alone | 39 | 14 ms | 4.39 | 1.48 |
| 16 MB, 16 at a time | 50 | | 1.48 | 1.00 |
| 256 KB, 64 at a time | 30 | | 0.76 | 0.27 |
| 64 KB, 256 at a time | 23 | | 0.57 | 0.34 |
| 16 KB, 256 at a time | 9.3 | | 0.34 | 0.21 |
| 512 KB alone | 6.1 | 688 us | 0.92 | 0.22 |
| 128 KB alone | 2.6 | 409 us | 0.67 | 0.29 |
| 16 KB alone | 1.1 | 118 us | 1.04 | 0.84 |

A later run, on another such VM, had only 33 Gbit/s for calls of 16 MB, which was 0.86 of TLS's.

A long call costs each end 30 to 40 us of CPU beside its bytes, so ask for many small pages [in one call](../../docs/python.md#scattered-pages).
[The journal](bulk-rates.md) has jumbo frames, bare UDP, and where the time goes.

## The other aims

These were measured as their work ended, and not again for the release. The journal has the commands, for [short calls](../decisions/cheaper-when-behind.md#where-each-aim-stands) and for [bulk](../decisions/what-bulk-needs.md#the-rows), with [its later changes](../decisions/bulk-on-busy-hosts.md#figures).

| | Aim | Measured | |
|---|---|---|---|
| A call of 100 B over a bare UDP echo, blocking or from Tokio | 1.3 | 0.77 to 0.92. About 3 if the echo's ends share a core | met |
| The same from Python, over pyzmq: P99; CPU | 1; 1.5 | 0.57; 0.75 at worst | met |
| One host issues 450,000 calls a second, and serves as many | no errors; a P99 of 1 ms; 8 cores | no errors; in two runs of three; 8.2 to 9.3 | **missed** |
| `--hosts tuned`, over before: lone median; quiet P99; flood P99 | 1.1 | 1.38; 1.42; 0.98 | **missed** |
| *Simulated* | | | |
| Short calls behind their host's bulk, over unloaded: `scatter`; `shuffle` | 10 | 9 to 16; 6.3 | **missed** |
| The same in `incast --no-priorities --hosts tuned` | 10 | 5.6 with sessions open, and 14 without | **missed** when cold |
| `incast`, `incast-loss`, `mixed`, `starve`, `uplink` and `neighbours`, tuned: short P99 and goodput | within 10% and 3% of before | within those, but `starve`'s 128 KB messages take about 70 ms, not 11 to 20 | met |
| `overload`, tuned: finished; refused within 250 ms | 30; 16 | 33; 16 | met |
| `fleet-600`, tuned: short P99 | within 10% of 404 us | 637 | **missed** |
| Generated loads with an error or a stall, of the release's code | 0.2% | 1 of 5,000 | met |
| In the lab, those whose step P99 is no worse than TCP's | nine in ten | 12 of 22 | **missed** |

## Where it was worse

- **Bulk on busy VMs.** Long calls take 1.2 to 2.5 times as long as over TCP. With loss, one that fitted was now and then refused; [a cause of that](../bugs/fixed/bug-loss-amid-jitter-refuses-pulls-that-fit.md) has since been mended.
- **A hypervisor that takes the cores.** With 4 to 7% stolen from otherwise idle cores, the flood P99 was 24 to 159 ms. TCP's runs beside those lost less time, so they are no comparison.
  At 416700f `lab incast` kept promise 4 on a calm machine, at 2.4 to 3.1 times the unloaded round trip, and missed it on such a one, at 16 to 22 times, with nearly that tail before any flood. [It still does both](where-the-fixes-ended.md#speed).
- **An overloaded receiver that does not know its link's rate** now and then finishes under the promised 85% of what would fit: 4 shards of 5 in the simulator, and about half, or a quarter at worst, with tuned hosts on crowded cores. That is [an open bug](../bugs/open/bug-an-overloaded-receiver-finishes-less-than-fits.md).
- **Jitter.** In the simulator, 150 to 300 us of it [costs a tenth to a quarter of the link](../decisions/bulk-on-busy-hosts.md#figures).
- **Heavy loss or long jitter** can pass for congestion, and short calls are then shed: see the [known issues](../../docs/known-issues.md). A few percent of loss behind a steady delay [no longer does](../bugs/fixed/bug-loss-across-a-distance-holds-calls-back.md).
- **Several receivers behind one port without ECN**, whose rate they do not know, drop packets as TCP would.
- **Switches that short calls nearly saturate** can shed steps after an outage, which is [an open bug](../bugs/open/bug-a-shrunk-relapse-sheds-steps.md). Such a server now [comes back from a pause](../bugs/fixed/bug-server-does-not-come-back-from-a-pause.md), though [some calls are overtaken meanwhile](../bugs/fixed/bug-calls-are-overtaken-while-a-server-catches-up.md).
- A blocking call of 100 B, back to back on loopback, takes 30 to 35 us where it took 9, since a waiter no longer spins for long. `Polling::Forever` spins.

25 Gbit/s, gRPC and QUIC have not been measured again. [The first version's figures](the-first-versions-figures.md) have them.
