# tonic under incast, over Lanebreak and over HTTP/2

    lanebreak lab incast --tun --warm --transport grpc-lanebreak    # then grpc

The aim was a short P99 five times lower. For a long time it was no lower at all. Figures are the flood P99 of the worst
size and rack. In these first pairs other programs were using some of the 32 cores, and only the fifth kept off theirs.

| Machine | Over Lanebreak | Gbit/s | Over HTTP/2 | Gbit/s |
|---|---|---|---|---|
| 3 or 4 cores taken; not warm; earlier code on both sides | 0.67 ms | 8.73 | 9.0 ms | 9.20 |
| 8 of the pool's 10 cores taken | 16.2 ms, 87 errors | 5.10 | 3.2 ms | 8.23 |
| The same | 10.1 ms, 100 errors | 4.81 | 193,477 errors | 7.35 |
| The same | 40.7 ms, 90 errors | 4.62 | 1.5 ms | 8.24 |
| 24 free cores | 15.5 ms | 8.52 | 12.6 ms | 8.68 |
| 24 cores, disturbed; the lab fell behind | 75 ms, 57 errors | 5.30 | 61 ms | 7.42 |
| The same, worse | 298 ms, 393 errors | 0.33 | 271,501 errors | 3.44 |

Without tonic, and with the same 8 cores taken, Lanebreak gave 80 us, 7.58 Gbit/s and no errors.

On an idle machine it was 12.7 ms against 7.6, and later 9.1 ms against 1.3.

## The cause

We guessed that tonic's 16 MB copies and page faults were blocking the Tokio workers that short calls need. That was
wrong: the lab already gives short calls a runtime of their own. `calls.csv` showed that 95% of the flood's calls took
under 300 us. The rest came from all four callers at once, 40 to 80 ms into each wave, and waited before their handler.
Page faults on the receiver's express thread explained only a run's first wave. But

    perf record -a -g -e sched:sched_switch --filter 'prev_comm ~ "*express*" && prev_state & 3'

showed that thread asleep in every wave, in `__lll_lock_wait_private`: a lock of glibc's allocator. The answer to each
shard's `Open` is a few bytes, made by a thread of the bulk runtime and freed by the express lane. Freeing takes the lock
of the heap that the bytes came from. That same runtime is just then reserving 16 MB for each of fifty messages, which
touches a fresh huge page under that lock. We did not trace the holder; the evidence for it is the timing and the cure.
The lab's allocator settings, which keep large buffers in the heap, probably make the wait longer than it would be by default.

## The changes

| | Over Lanebreak | Over HTTP/2 |
|---|---|---|
| Before; all but the first under `perf` | 9.1, 24.8, 3.7, 1.0 ms | 1.27 ms |
| The thread that makes a short message frees it ; under `perf` | 206 us | |
| The same on later code, where a busy host has two express seats; the second under `perf` | 289, 291 us | |
| tonic's runtime takes one of those seats, and every peer's polling threads warm their heaps | 151 us | 1.82 ms |

The last row changes the lab and not the library. Before it, HTTP/2 served on both seats, while tonic over Lanebreak took
turns with a lane on the first. The warming is for one wave in which a backlog grew the heaps a page at a time, at every
host. It was done for HTTP/2 too.

Three pairs half an hour later, at 4fa6c45, gave 11.0 ms against 7.0, 269 us against 1,001 and 188 us against 873, for the size and
rack that slowed most. That is 0.6, 3.7 and 4.6 times, so the aim was still
missed. None has the stall at 40 to 80 ms in every wave. HTTP/2 was at its best in two, near 0.9 ms. In the second, nearly half
of our slow calls came from one stall of 9 ms in mid-wave, which was not traced. In the first, three of the four callers
were slow throughout and mostly after their handlers had run, which points to one of the switch's threads.

Three pairs at ea77a6f met the aim: 230, 166 and 211 us against 2,429, 1,079 and 2,236. Lanebreak's side had no bad run, and
HTTP/2 was twice as slow as at its best in two. [The release's three](../../docs/grpc.md#large-messages), three hours later at 4f0d638, missed it in two:
our side was twice as slow as before. To tell the code from the machine, the two commits were then run in turn. The older gave
229, 298 and 436 us, and the newer 202, 370 and 1,358. So the older had slowed too, and three pairs cannot rule out that the newer is worse.
The slowest run was not traced.

Any handler or caller that allocates large buffers could stall the lane so. The cure was therefore moved from gRPC into the library (`lanebreak/src/loans.rs`), for
requests, responses and a step's mail. It leaves alone a message that is static or that someone else holds.

## The first version's last runs

`lanebreak lab incast --hosts tuned --tun --warm --transport grpc-lanebreak`, and then `grpc`, runs the same tonic service over Lanebreak and over HTTP/2, on the same cores of a 32-core VM. The aim is a short P99
five times lower. These pairs were run in turn, and give the flood P99 of the slowest size and rack:

| Seed | Over Lanebreak | Over HTTP/2 | | Gbit/s, likewise |
|---|---|---|---|---|
| 1 | 168 us | 1,155 us | 6.9x | 8.83, 8.99 |
| 2 | 186 us | 1,293 us | 7.0x | 8.56, 8.87 |
| 3 | 163 us | 1,189 us | 7.3x | 8.85, 8.88 |

So the aim is met on a calm machine, and HTTP/2 carries up to 4% more bulk in these pairs ([another series](../runs/the-first-versions-figures.md#against-other-transports) gave it less, 8.42). Both sides vary widely on a busy one: at 4f0d638 three pairs gave
16.7x, **3.0x** and **3.5x**, and the series above from 0.6x to 10.6x.
