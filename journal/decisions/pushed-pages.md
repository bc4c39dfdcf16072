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
