# Bulk rates with the wide cipher, stripes, runs of grants and cheaper pages

Between namespaces over veth and a bridge, with **no port** unless one is named, on a Zen 5 VM whose other cores were busy. TLS reached 52 to 60 Gbit/s here, and 92 on the same
machine when it was quiet. So the ratios count for more than the rates, and differences under 15% are noise. No NIC was used.

    cargo build --release && scripts/bench-bulk 4 4 1500 300

Keys are on, buffers are cold, and every byte is checked. A call takes one connection of TLS or TCP. One run at ea7d6b9a; the machine was busier at MTU 9000.

| Four cores an end | Aim | MTU 1500: Gbit/s | of TLS | of TCP | MTU 9000: Gbit/s | of TLS | of TCP |
|---|---|---|---|---|---|---|---|
| One call of 64 MB | 70 | 44.1 | 3.09 | 1.90 | 44.0 | 2.82 | 2.71 |
| 16 MB, 16 at a time | 1.1 of TLS | 54.8 | 0.99 | 0.73 | 51.5 | 0.86 | 0.58 |
| The same, five cores into three | 100 | 44.4 | 0.89 | 0.55 | | | |
| 256 KB, 64 at a time | 55 | 43.6 | 0.52 | 0.57 | 25.9 | 0.44 | 0.35 |
| 64 KB, 256 at a time | | 26.9 | 0.44 | 0.37 | 15.3 | 0.39 | 0.25 |
| 16 KB, 256 at a time | 24 | 11.8 | 0.39 | 0.28 | 7.2 | 0.35 | 0.26 |
| 512 KB alone | | 695 us | 0.35 | 0.18 | 861 us | 0.54 | 0.36 |
| 128 KB alone | | 389 us | 0.33 | 0.24 | 686 us | 0.25 | 0.18 |
| 16 KB alone | | 195 us | 0.34 | 0.31 | 394 us | 0.18 | 0.19 |
| 8 KB alone, which is a short message | | 72 us | 0.98 | 0.89 | 68 us | 1.35 | 1.12 |

Every aim was missed on this machine.

## Before and after

Gbit/s at MTU 1500, medians of three runs in turn, by an earlier prototype's driver, which checks its buffers at the end.

| | Before | After | TLS | After over before |
|---|---|---|---|---|
| One call of 64 MB | 12.1 | 41.6 | 13.3 | 3.4 |
| 16 MB, 16 at a time | 23.1 | 43.9 | 51.8 | 1.9 |
| 256 KB, 64 at a time | 15.5 | 22.5 | 53.6 | 1.5 |
| 16 KB, 256 at a time | 4.3 | 5.9 | 23.3 | 1.4; 1.5 in another run |
| 512 KB alone | 1.9 | 2.2 | 7.9 | within the noise |
| 16 KB alone | 0.2 | 0.2 | 0.8 | within the noise |

The prototype's bare encrypted UDP, with no recovery or congestion control, reached 83 in that run. It spent 0.38 and 0.26 CPU-seconds a GB at the sender and the receiver, where calls of 16 MB spend 0.59 at each.

## With a bottleneck

- **One shard behind 5 Gbit/s a flow** (`scripts/bench-bulk 4 4 1500 1000 5`): 9.9 Gbit/s, 2.1 times TLS's one connection. The aim of 15 was missed; see [stripes](../decisions/stripes.md).
- **`lanebreak figures fifo --quick --scale 2.5`**, a port of 25 on ten cores: 7.9 Gbit/s, and 62,241 of 341,956 calls failed. `tcp-careful` had 16.8 and no failure, and `tcp-dscp` failed 169,067.
  At 40 it was 10.6 Gbit/s for 19.2, and 38 calls failed. The scale multiplies the steps too, and every run warned that the machine was short of cores. In another run at 25, the first release had 7.1 Gbit/s for 10.8.
- **`lanebreak figures pages-10 --quick`**, on the same ten cores: 122,005 of 151,252 calls failed, and none over TCP. The first release fails as badly there: 136,844 for 137,795 in another run. Neither failed a call of `pages-3`.
- **A simulated incast** takes 92% of 100 Gbit/s and 86% of 400 at a round trip of 10 us. At 2 ms it takes [11% and 3%](../bugs/fixed/bug-a-distant-incast-leaves-a-fast-link-idle.md).

Python, the cache, streams and NIXL were not measured.
