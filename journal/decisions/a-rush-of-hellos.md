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

## Again, on an idle machine

**The rush.** My guess above was half of it. One line for each design, and the bystander's P99 over its unloaded median in each run:

| | All served, ms | |
|---|---|---|
| Hellos queued in the lane | 30 | 53, 48, 82 |
| Sessions boxed | 27 to 42 | 8.7, 31, 12, 126, 42, 5.8, 31, 6.5, 27, 25, 27 |
| And a socket for hellos | 29 to 39 | 165, 144, 190, 117, 180, 152 |
| And one answered each 12 µs | 37 | 50, 52, 74, 82 |
| And one each 25 µs | 61 | 5.5, 3.4, 8.0, 7.7 |

The table of sessions held them in place, so each doubling moved and faulted in up to a megabyte. With that gone, a list of the slow calls showed
a queue that grew for as long as hellos arrived: just reading them was about as slow as sending them. A socket of their own
cured that and made the P99 far worse, which I had not foreseen. The welcomes now left so fast that the first calls came back as
a rush, in the calls' own socket. So new sessions are paced.

Pacing had two traps. Most of the hellos that wait are copies, and one that was read after its session had been confirmed
opened another, so those are now dropped. And a flood would keep everyone out, so a hello that has waited 100 ms is not paced.
The price is a look at the second socket every 25 µs, for which a polling lane's first contact also waits.

**2,400 peers against 10.** That cost 31 to 34% more. Ciphers in the session rather than beside it made it 27 to 31%, and
the smaller keys of AEGIS 25%. Huge pages changed nothing. In a profile about half of what is left is the kernel's, delivering
each packet to one of 2,400 cold sockets on loopback. The rest is a first cache miss each on the peer, its session, its last
saved response and a pooled buffer. Each is about a twentieth of the difference, and I left them.
