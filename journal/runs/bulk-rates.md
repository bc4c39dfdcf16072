# Bulk rates

Between namespaces over veth and a bridge, with **no port** unless one is named. No NIC was used. Keys are on, buffers are cold, and every byte is checked. A call takes one connection of TLS or TCP.

    cargo build --release && scripts/bench-bulk 4 4 1500 300

## On an idle machine

One run each, on VMs with an EPYC of family 25. Each cell is Gbit/s, and in brackets the ratio to TLS in the same run. [Another entry](figures-that-left-the-manual.md#bulk-rates) has the run after
[lone pages were made quicker](../decisions/a-page-alone.md). That was on another such VM, where TLS was 10 to 30% slower, so compare the ratios.

| At 2bd143c3 | Aim | Four cores an end, MTU 1500 | MTU 9000 | Five into three, MTU 1500 |
|---|---|---|---|---|
| One call of 64 MB | 70 | 47 (5.5) | 35 (4.2) | 34 (4.2) |
| 16 MB, 16 at a time | (1.1); 100 from five into three | 49 (1.01) | 49 (1.33) | 38 (1.22) |
| 256 KB, 64 at a time | 55 | 36 (0.67) | 27 (0.73) | 24 (0.66) |
| 64 KB, 256 at a time | | 22 (0.44) | 18 (0.50) | 14 (0.50) |
| 16 KB, 256 at a time | 24 | 10.2 (0.34) | 9.3 (0.40) | 7.7 (0.38) |
| 512 KB alone | | 827 us (0.73) | 813 us (0.99) | 818 us (0.78) |
| 128 KB alone | | 536 us (0.48) | 634 us (0.45) | 567 us (0.49) |
| 16 KB alone | | 369 us (0.32) | 415 us (0.31) | 378 us (0.34) |
| *An earlier prototype: bare UDP* | | 81 | 107 | 98 |
| *The same, encrypted* | | 73 | 79 | 74 |
| *The same, as one message of 64 MB* | | 62 | 58 | |

The aims in Gbit/s were set on Zen 5, where the encrypted prototype reached 116, and 136 from five cores into three. On this processor it misses both 70 and 100 itself.
On Zen 5 only a busy machine was to be had. Calls of 16 MB ranged from 21 to 88 Gbit/s there. The best was beside 91 for TLS and 111 for the prototype.

Calls of 16 MB once read 50 Gbit/s at 785388fb and 33 at aaf40943, on two such VMs. That was no regression. In five runs of each in turn on one VM, they had 41 (38 to 49) and 40 (36 to 47).
Pinned bulk threads had 53 (42 to 68) there, and threads that moved themselves off a shared core 50 (40 to 71). Neither helped one call of 64 MB.

## The gap to the prototype

The prototype has no recovery, congestion control or short calls. These are CPU-milliseconds a GB for calls of 16 MB, from `perf record` of one run each, which gave 47 Gbit/s for the prototype's 54.
That processor has no AVX-512, so Lanebreak used AEGIS-128L, and the prototype the slower X4.

| | Sender | the prototype's | Receiver | the prototype's |
|---|---|---|---|---|
| Cipher | 138 | 184 | 145 | 167 |
| The kernel's copy and pages | 175 | 184 | 95 | 102 |
| The rest of sends, with veth and the bridge | 181 | 190 | 28 | 15 |
| The rest of receives | 12 | 0 | 45 | 27 |
| Chunks: bookkeeping, and prefetching for the cipher | 48 | 6 | 67 | 0 |
| Scheduler | 0 | 0 | 39 | 0 |
| Sleeping, waking and yielding | 24 | 0 | 95 | 57 |
| Other | 18 | 6 | 50 | 11 |
| **All** | 602 | 576 | 559 | 379 |

The sender is the limit, and a byte costs it 5% more. The rest of the gap is idle time: its cores are 88% busy, and the prototype's 98%. Three fifths of its time is the kernel's.

Two runs of each, in turn, gave these. The unchanged code had 45 and the prototype 59. Every change seemed to gain, so the first figure was probably low, and only pinning is clearly outside the noise. None was kept.

| Change | Gbit/s |
|---|---|
| Bulk threads pinned to a core each, which a library cannot do by default | 65 |
| One path for all threads; no stripes | 58; 58 |
| The receiver wakes by a timer; a least probe timeout of 5 ms | 55; 54 |
| No prefetching; no pacing; no yields; polling for 25 us | 51; 51; 50; 50 |

## Before and after the wide cipher, stripes and runs

On a busy Zen 5 VM. Gbit/s at MTU 1500, medians of three runs in turn, by an earlier prototype's driver, which checks its buffers at the end.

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

- **One shard behind 5 Gbit/s a flow** (`scripts/bench-bulk 4 4 1500 1000 5`): 9.9 Gbit/s, 2.1 times TLS's one connection. It has [since](../decisions/stripes.md#the-policer-traced) reached the aim of 15.
- **`lanebreak figures fifo --quick --scale 2.5`**, a port of 25 on ten cores: 7.9 Gbit/s, and 62,241 of 341,956 calls failed. `tcp-careful` had 16.8 and no failure, and `tcp-dscp` failed 169,067.
  At 40 it was 10.6 Gbit/s for 19.2, and 38 calls failed. The scale multiplies the steps too, and every run warned that the machine was short of cores. In another run at 25, the first release had 7.1 Gbit/s for 10.8.
- **`lanebreak figures pages-10 --quick`**, on the same ten cores: 122,005 of 151,252 calls failed, and none over TCP. The first release fails as badly there: 136,844 for 137,795 in another run. Neither failed a call of `pages-3`.
  On ten idle cores 84,557 still fail with the later probes of rule G5, for 91,330 without. On 32 none does. [Backpressure](../decisions/backpressure-on-pulls.md) has since ended that collapse.
- **A simulated incast** takes 92% of 100 Gbit/s and 86% of 400 at a round trip of 10 us. At 2 ms it takes [11% and 3%](../bugs/fixed/bug-a-distant-incast-leaves-a-fast-link-idle.md).

## From Python

    python crates/python/bench/rates.py

On loopback, on 16 cores of an idle EPYC of family 25. One run of aaf40943. Each cell is Gbit/s, and in brackets the share of Rust's rate. The aim is 0.7.

| | Rust | `call_into` | The cache | Streams |
|---|---|---|---|---|
| 64 MB alone | 54.1 | 32.4 (0.60) | 36.9 (0.68) | 3.8 (0.07) |
| 16 MB, 16 at a time | 67.5 | 57.3 (**0.85**) | 44.3 (0.66) | 6.4 (0.09) |
| 256 KB, 64 at a time | 52.5 | 30.4 (0.58) | 10.1 (0.19) | 19.1 (0.36) |
| 16 KB, 256 at a time | 15.6 | 2.7 (0.17) | 1.3 (0.08) | 8.9 (0.57) |

In the same run `kv.py loopback` gave the vLLM connector 40.3 and 41.3 Gbit/s for 64 MiB, or **0.75** of Rust's rate. Tuned NIXL had 19.9 and 14.4.

The first two limits below were found by reading, and the third by a profile.

- **`call_into`** copies nothing, but every call passes through one event loop at each end. That allows 15,000 to 20,000 calls a second.
- **The cache** looks a batch's lengths up before it loads any value, and has at most 64 values under way. The script also waits for each batch before the next.
- **A stream** has one call of at most 1 MiB under way, so a lone one gets a lone call's rate at best. That was 11.5 Gbit/s on a busy Zen 5, with items of 256 KB, and 7.2 with items of 64 MB. A large item is copied five times: when it is yielded, into its call, out of that, when it is
  joined, and by the script. `memmove` is the largest part of all four threads that do so. An item that is larger than the stream's window is also copied, carried and used in turn, and not all at once.

**A wrong guess** was that fresh memory for each item cost most of that. Recycled buffers at both ends (a38060e0) gave 9.2 Gbit/s for 7.4 with items of 16 MB, and 4.8 for 4.0 with 64 MB, in three runs of each on a busy machine.
That did not pay for a pool of 512 MiB, and was taken back. The aim needs several calls of a stream under way at once. Until then large objects belong in `call_into` or a transfer.
