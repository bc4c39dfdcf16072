# Pushed pages

**The problem.** After [pulled pages](pages.md), a long request was still announced, handed to a bulk thread at each end, granted there and handed back.
Pushes of 16 to 64 KB ran at 0.35 to 0.6 of TLS's rate, and a lone one woke 12 to 17 threads.

## The decision

A request of up to 1 MiB travels in its call's channel, under its server's grants. A server's only pusher also has a lease of 128 KiB, so a lone push takes one round trip. The rules are E6 to E8 in [the protocol](../../docs/protocol.md).

The other choice was to keep the bulk lane and cut its hand-offs. A prototype had shown that to give nothing in floods (0.89 of the rate), so it was not built.

**The design is narrow on purpose.** The bulk lane keeps every push that meets a backlog, a lapse or a second loss. It also keeps:

| What | Why |
|---|---|
| Requests of over 1 MiB | As pages, floods of 4 MB fell from 53 to 43 Gbit/s |
| Lone requests of over 256 KiB | As pages, 1 MB fell from 9.7 to 7.5 Gbit/s, and 4 MB from 13.4 to 11.2. 256 KB was level |
| A channel whose answers are long too | The answer changes threads in any case. Six tests of the bulk lane use echoes and look for its packets, and they still do. What such calls could gain was not measured |
| A channel's first long request | The bulk lane must be known to work, to fall back on |

## Each change alone

Gbit/s between two namespaces with four cores each, on an idle machine. Medians of three runs in turn, with their ranges. This was before the two limits on length.

| Push | Bulk lane | As pages |
|---|---|---|
| 16 KB, 256 at a time | 9.2 (7.3 to 10.8) | 15.8 (13.5 to 19.7) |
| 64 KB, 256 | 15.6 (12.6 to 16.2) | 36.6 (30.3 to 36.9) |
| 256 KB, 64 | 24.9 (23.7 to 30.7) | 39.4 (37.9 to 44.4) |
| 1 MB, 32 | 34.5 (34.1 to 36.6) | 42.6 (41.1 to 50.6) |
| 16 KB alone | 0.5 | 1.2 (0.9 to 1.3) |
| 64 KB alone | 1.5 | 3.6 |

## What was wrong

- **A crowded server kept taking pages**, as a crowded caller does with pulls. But threads that are merely late make a crowd too. A window of 512 KiB then carries about 1 Gbit/s, and `marks_do_not_keep_a_busy_receivers_link_idle` stalled for 1.75 s.
  Now any backlog goes to the scheduler. So pages do not help a server that lacks the cores for its pushes.
- **The server's bulk lane began to grant as its FETCH left.** A grant could then reach a sender that did not have the message. Now the caller repeats its head once its bulk lane has the request, and only that starts the grants.
  A probe repeats only a short head, so a request with a long one is never a page. The swarm found that, under Homa's settings.
- **A lost chunk waited for the lapse at 20 ms**, since the caller's probe came too soon to show anything. The server now repairs 1 ms after any sign of a loss. A lost grant for a lone push still costs 20 ms.
- **Every long request went to the partitions for pages**, also where no server would take one. That opened channels for nothing. Now it does so only while the endpoint has a lease.
- **One slow message kept pages off.** With 240 pulls of 64 KB open at a port of 10 Gbit/s, the bulk lane's median wait is 8 ms and its P99 60 ms. Each such wait counted as a backlog, so pages that had once stopped never came back.
  That happened in five runs of six at that port, and once in six with no port, where it halved the rate. It was the dip at 64 KB. Now a wait counts only if the mean of the past 10 ms is as long.

`long_messages_get_through_beside_a_neighbour_from_a_sender_with_jitter` failed in two intermediate versions, in which no page arrived at all. Its load fails on about one draw in fifty, with leases (2 of 128) or without (2 of 64), and the test has sixteen.
So it passes by the luck of its draws, as it did before.

## Against the targets

One idle machine of 32 cores, with namespaces over veth and four cores an end. Medians of three runs, in turn with bcfcbf23, and their ranges. Each ratio is of one run. Differences under 15% mean nothing.
The rig was the prototype's, which is not in this repository. It checks every byte while it warms up, and three words of each timed call. `scripts/bench-bulk` has the same sizes, but a faster TLS for pulls, and gave ratios of 0.8 to 1.0 there.

| Rate over TLS's | bcfcbf23 | Now | Target | |
|---|---|---|---|---|
| Pulls of 16 KB | 0.51 | 1.03 (0.95 to 1.15) | 1.15 | missed |
| Pulls of 64 KB | 0.81 | 1.38 (1.37 to 1.82) | 1.0 | |
| Pulls of 256 KB; 1 MB | 1.01; 1.29 | 1.77; 1.74 | 1.0 | |
| Pulls of 4 MB | 2.22 | 1.58 (1.42 to 1.69) | 1.0 | 46 Gbit/s, down from 57 |
| Pulls of 64 MB | 1.36 | 1.62 (1.57 to 1.65) | 1.0 | |
| Pushes of 16 KB | 0.24 | 0.71 (0.61 to 0.84) | 1.0 | missed |
| Pushes of 64 KB | 0.38 | 0.89 (0.81 to 1.09) | 1.0 | missed |
| Pushes of 256 KB | 0.62 | 0.94 (0.82 to 0.99) | 1.0 | missed |
| Pushes of 1 MB | 0.97 | 1.03 (0.94 to 1.28) | 1.0 | |
| Pushes of 4 MB | 1.22 | 1.25 (1.00 to 1.46) | 1.0 | |
| Pushes of 64 MB | 1.73 | 1.33 (0.94 to 1.56) | 1.0 | 43 Gbit/s for 56, and the ranges overlap |
| Lone pulls of 16; 64; 256 KB | 0.93; 0.53; 1.02 | 1.14; 1.01; 1.69 | 1.2 | missed below 256 KB |
| Lone pushes of 16; 64; 256 KB | 0.37; 0.43; 0.58 | 1.02; 1.20; 0.55 | 1.2 | met only at 64 KB |

The rest ran with the new code only.

| | Now | Target | |
|---|---|---|---|
| Step P99 over the quiet one, beside pulls of 64 KB at a port of 10 Gbit/s and 1 MB, with no priorities | 2.1 (2.0 to 4.6). About 8 before the mean wait | 2 | nearly |
| The same with 256 KB at 25 Gbit/s | 6.2 (4.9 to 6.5) | 2 | missed |
| Drops at those ports | none | 0.1% | |
| Drops in `figures pages-10 --pod`, whose port has 500 KB | 0.87% (0.65 to 1.09), and no call failed | | as before |
| Pushes of 100 KB on two cores, with 4 Gbit/s offered | 1.8 Gbit/s, and 2,865 to 5,495 calls failed | 4, and none | missed |
| The same with 8 offered | 1.5 Gbit/s | 3.4 | missed |
| Pulls of 16 MB into four cores | 50 Gbit/s (41 to 51), at 0.52 CPU-s a GB. Plain TCP: 85, at 0.25 | 100, at 0.20 | missed |
| `figures starve-plain --scale 1` on four cores | 2,862 to 7,231 of 27,265 calls failed. TCP: none | none | missed |
| `figures pages-mesh` | 1,355 to 7,726 of 334,786 calls failed, and the step P99 was 130 ms. TCP: none, and 13 ms | none | missed |

### Why

- **Small pushes.** Each is a bundle of its own, with a head, a status, a grant and an answer. At 16 KB that takes 0.8 sends a call, where a pull takes 0.43, and 1.9 CPU-seconds a GB at the caller, where a pull takes 1.1. Several pushes in one bundle would close that.
- **A lone push of 256 KB** is twice its lease, so it takes a second round trip. It is no faster than in the bulk lane.
- **Steps beside pulls of 256 KB** were not traced. Each partition has its own window, of 64 KiB or more, and one such run did move to the bulk lane.
- **Two cores, and `starve`.** Both have a backlog from the start, so the bulk lane carries them: no page arrived in four runs of `starve`. On a shared machine it failed 11,205 calls in those four, against 18,327 without pushed pages.
  Those failures were *not executed*. Pages would cost less, but their window would have to cover the time that threads wait for cores.
- **The mesh** was not traced, and was not run without pushed pages. So it is not known whether they help or harm it. One suspect is that a crowded caller keeps pulling pages, whose window is too small for late threads, as it was for pushes.
- **100 Gbit/s.** Four cores allow 0.32 CPU-seconds a GB. A profile on a shared machine gives the receiver's shares, which are here scaled to its 0.52:

  | Cipher | The kernel's copy | Other kernel work | `Sections::fill`, around the cipher | All else |
  |---|---|---|---|---|
  | 0.15 | 0.10 | 0.07 | 0.07 | 0.13 |

  The first three alone make 0.32. Plain TCP took 0.25 on this machine, and has no cipher. So the target needs a receive with no copy, or faster memory.
- **`lanebreak cp` on tmpfs** has one thread that hashes and writes each piece. On a shared machine a pull of 1 GB spent 1.3 s in the kernel and 0.7 s outside it, and a local `cp` took 0.8 s, which is the limit for one writer.
  Of the time outside, the checksum took 26%, the cipher 19%, and copying blocks for the checksum 11%. That copy is gone for whole new blocks. The gain was not timed.

**Not measured:** the main job at 100 Gbit/s, whose runs gave no table within the 40 s allowed them, and pages through Python, Go, C, the cache and the vLLM connector.
