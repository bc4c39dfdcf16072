# What thousands of peers cost

All by `lanebreak bench --only peers` on loopback, on a 32-core VM with other work on some cores, two runs each.

**A rush of hellos.** When 2,400 peers greeted a restarted server, all were served within 62 ms. But a peer that was
already in session waited behind them in the socket, since a hello costs two MACs and a key derivation, and each one
that waits is sent again. The lane now takes hellos out of the socket into a queue, and answers one in each turn. That
also spreads out the first calls that follow.

| | All served | A bystander meanwhile: P50 | P99 |
|---|---|---|---|
| In order of arrival | 36 and 62 ms | 14,700 and 26,500 µs | 19,000 and 36,700 µs |
| Hellos queued | 44 and 52 ms | 24 and 29 µs | 580 and 550 µs |

Unloaded, the median is 11 to 13 µs, so the P99 still misses 10x. My guess at the rest is the first millisecond, in
which the hellos have yet to be read out. A socket of their own would cure that; it was not tried.

**Measuring work.** A polling thread's CPU time says nothing, and a saturated one batches more than it would in service.
So the lane adds up the turns that found work, as `Stats::express_busy`, for one more reading of the clock in each.

**Idle bytes.** The first count was 3,828 bytes a peer against an aim of 2,000. I blamed the expanded keys, whose room
stayed in the session after they were dropped. Boxing them saved only 274. Most of the rest was the lane's pool of short
buffers, which holds at most 4 MB of a size whoever the peers are. The test now counts what a second 2,400 peers add.
